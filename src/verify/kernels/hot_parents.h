// A few adjacent states can be the parents of almost all splits, as the first states of long chains are.
// Their owner could not hold those, so all ranks share them.
#pragma once

#include "verify/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Some *groups* of output states. A group is an aligned range of 2^`bits` states.
struct StateGroups {
  bool has_state(StateNumber state) const { return is_member[state >> bits]; }
  StateNumber get_group_end(StateNumber state) const { return ((state >> bits) + 1) << bits; }

  unsigned bits = 0;
  std::vector<bool> is_member;  ///< By group.
};

/// The states of a group are *hot* if they together have many splits. At most an eighth of all states are.
class HotParents {
 public:
  explicit HotParents(const Context& context);

  /// Precedes find_hot_groups. A split may be counted several times.
  void count_split(StateId parent) { ++split_counts_[parent >> groups_.bits]; }

  /// Collective.
  void find_hot_groups();

  /// Equal on all ranks.
  bool has_hot_group() const { return !hot_groups_.empty(); }

  bool is_hot(StateId parent) const { return groups_.has_state(parent); }
  const StateGroups& get_hot_groups() const { return groups_; }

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
  StateGroups groups_;
  Buffer<StateCount> split_counts_;   ///< By group.
  Buffer<GroupCount> hot_groups_;     ///< Ascending.
  Buffer<std::uint64_t> offsets_{0};  ///< The prefix sums of their counts.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
