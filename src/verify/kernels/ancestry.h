#pragma once

#include "verify/kernels/ancestor_forest.h"
#include "verify/kernels/striped_layout.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Output states, which may repeat, and the rounds in which each is read.
struct AncestorRequest {
  Buffer<StateId> states;
  Buffer<RoundRange> ranges;
};

struct ForestSelection {
  std::shared_ptr<const AncestorForest> forest;  ///< Each parent in it is older than its children.
  Buffer<NodeHandle> handles;                    ///< One for each requested state.
};

/// Gives any rank the ancestors and the records of any output states.
class Ancestry {
 public:
  /// Collective. Has the lifetime requirements of RankService. `layout` must outlive it.
  Ancestry(const Context& context, const StripedLayout& layout, LocalCertificate certificate);

  /// Of this rank's share.
  std::size_t get_memory_size() const { return memory_size_; }

  /// Whether a request has failed because of this rank's scratch file.
  bool has_scratch_error() const { return has_scratch_error_; }

  /// Whether the ranges of a request have any effect.
  bool uses_ranges() const { return !shared_forest_ || !rules_.is_empty(); }

  /// Checks the births of the ancestors that it selects, and their number. Thread-safe, and not collective.
  ForestSelection select_states(AncestorRequest request) const;

 private:
  /// The parents that the nodes of one level need.
  struct ParentLevel {
    AncestorRequest request;
    Buffer<std::uint32_t> children;  ///< The index of each one's child.
  };

  /// Appends a node for each state of `request` to `forest`. The states are distinct, and ascend.
  ParentLevel fetch_level(const AncestorRequest& request, AncestorForest& forest) const;

  CheckedLookup::Message answer_request(std::span<const std::uint32_t> indexes,
                                        std::span<const SearchDepth> range_codes) const;

  RuleIndex rules_;
  std::uint32_t range_length_count_;  ///< For RoundRange::encode_range.
  std::size_t memory_size_;
  LocalCertificate certificate_;  ///< Empty if there is a `shared_forest_`.
  std::shared_ptr<const AncestorForest> shared_forest_;
  mutable std::atomic<bool> has_scratch_error_ = false;
  CheckedLookup lookup_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
