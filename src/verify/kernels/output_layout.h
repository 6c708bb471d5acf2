#pragma once

#include "verify/kernels/checked_lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Assigns the output states to the ranks. The *representative* of an output state is its smallest member. A
/// rank owns the output states whose representatives it owns, and their local indexes ascend with them.
class OutputLayout {
 public:
  /// Collective. Gives each chunk the output states below the largest in its share of `state_map` that no
  /// lower chunk has.
  OutputLayout(const Shard& shard, std::span<const StateId> state_map);

  /// Without the start state.
  const Shape& get_shape() const { return shape_; }
  /// Returns the entry of the input's start state in the state map.
  StateId get_start_state() const { return start_state_; }
  LocalCount get_local_count() const { return local_count_; }

  /// For each of Shard::chunks, its possibly empty range of output states.
  const std::vector<Chunk>& get_ranges() const { return ranges_; }

  // Both require that `output_state` is below the `state_count` of get_shape().

  StateLocation locate_state(StateNumber output_state) const {
    const Run& run = *find_run(output_state);
    return {run.location.rank, LocalIndex(run.location.index + (output_state - run.first_state))};
  }

  OwnerRange find_owner(StateNumber output_state) const {
    const Run* run = find_run(output_state);
    return {run->location.rank, run + 1 == runs_.end() ? shape_.state_count : run[1].first_state};
  }

 private:
  /// Consecutive states with one owner.
  struct Run {
    StateId first_state = 0;
    StateLocation location;  ///< Of `first_state`.
  };

  const Run* find_run(StateNumber output_state) const {
    const std::uint32_t* bucket = &bucket_runs_[output_state >> bucket_bits_];
    return std::ranges::upper_bound(runs_.data() + bucket[0], runs_.data() + bucket[1], output_state, {},
                                    &Run::first_state) -
           1;
  }

  Shape shape_;
  StateId start_state_ = 0;
  LocalCount local_count_ = 0;
  std::vector<Chunk> ranges_;
  Buffer<Run> runs_;  ///< Ascending.
  unsigned bucket_bits_ = 0;
  Buffer<std::uint32_t> bucket_runs_;  ///< Element b counts the runs that start below `b << bucket_bits_`.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
