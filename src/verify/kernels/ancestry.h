#pragma once

#include "verify/kernels/ancestor_forest.h"
#include "verify/kernels/checked_lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

struct ForestSelection {
  std::shared_ptr<const AncestorForest> forest;  ///< Has passed the checks of the lineage.
  Buffer<NodeHandle> handles;                    ///< One for each selected state.
};

/// Gives any rank the ancestors and the records of any output states.
class Ancestry {
 public:
  /// Collective. Has the lifetime requirements of RankService.
  Ancestry(const Context& context, LocalCertificate certificate);

  /// Of this rank's share.
  std::size_t get_memory_size() const { return memory_size_; }

  /// Not collective.
  ForestSelection select_states(Buffer<StateId> output_states) const;

 private:
  /// Fetches the distinct, ascending `first_states`, which become the first nodes, and then their ancestors
  /// one level at a time, each of them once.
  AncestorForest fetch_forest(std::span<const StateId> first_states) const;

  /// Appends the nodes of such `states` to `forest`, and returns their parents.
  Buffer<StateId> fetch_nodes(std::span<const StateId> states, AncestorForest& forest) const;

  CheckedLookup::Message answer_request(std::span<const std::uint32_t> indexes) const;

  std::span<const RoundRule> rules_;
  std::size_t memory_size_;
  LocalCertificate certificate_;  ///< Empty if there is a `shared_forest_`.
  std::shared_ptr<const AncestorForest> shared_forest_;
  CheckedLookup lookup_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
