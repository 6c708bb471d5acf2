// A few adjacent states can be the parents of almost all splits, as the first states of long chains are.
// Their owner could not hold those, so all ranks share them.
#pragma once

#include "verify/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Divides the output states into *groups* of consecutive ones. The states of a group are *hot* if they
/// together have many splits.
class HotParents {
 public:
  explicit HotParents(const Context& context);

  /// Precedes find_hot_groups. A split may be counted several times.
  void count_split(StateId parent) { ++split_counts_[parent >> group_bits_]; }

  /// Collective.
  void find_hot_groups();

  /// Equal on all ranks.
  bool has_hot_group() const { return !hot_groups_.empty(); }

  bool is_hot(StateId parent) const { return is_hot_[parent >> group_bits_]; }

  bool has_hot_state(const Chunk& range) const;

  /// Returns the rank that holds a split of a hot `parent`. The ranks get splits in proportion to their
  /// shares.
  Rank find_holder(StateId parent, std::uint32_t round) const;

 private:
  struct GroupCount {
    std::uint32_t group;
    PackedId split_count;
  };

  const Shard& shard_;
  unsigned group_bits_;
  Buffer<StateCount> split_counts_;   ///< By group.
  std::vector<bool> is_hot_;          ///< By group.
  Buffer<GroupCount> hot_groups_;     ///< Ascending.
  Buffer<std::uint64_t> offsets_{0};  ///< The prefix sums of their counts.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
