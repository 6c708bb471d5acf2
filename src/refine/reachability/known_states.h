#pragma once

#include "refine/bitmap.h"
#include "refine/options.h"
#include "refine/recent_states.h"
#include "shard/shard.h"

namespace dfamin {

/// The states, of any rank, that this rank need not visit or send again. A bitmap of all states if that is
/// small, or the ranks are few, and otherwise a lossy cache.
class KnownStates {
 public:
  KnownStates(const Shard& shard, const RefineOptions& options);

  bool is_exact() const { return is_exact_; }

  /// Returns true only if `state` was inserted before.
  bool contains_state(StateId state) const {
    return is_exact_ ? bitmap_.test_bit(state) : recent_states_.contains_state(state);
  }

  /// Returns false only if `state` was inserted before.
  bool insert_state(StateId state) {
    if (!is_exact_) return recent_states_.insert_state(state);
    const bool is_new = !bitmap_.test_bit(state);
    bitmap_.set_bit(state);
    return is_new;
  }

  /// Returns `states` without `excluded_state` and without those that are known, until the next call.
  std::span<const StateId> select_unknown_states(std::span<const StateId> states, StateId excluded_state);

  /// Inserts `states`, and returns those for which insert_state returns true, until the next call.
  std::span<const StateId> insert_states(std::span<const StateId> states);

  /// Collective. Inserts the states that are set, by LocalIndex, in the `is_visited` of any rank. Requires
  /// is_exact.
  void insert_visited_states(const Bitmap& is_visited);

 private:
  const Shard& shard_;
  bool is_exact_;
  Bitmap bitmap_;
  RecentStates recent_states_;
  std::array<StateId, kMaxSymbolCount> new_states_{};
};

}  // namespace dfamin
