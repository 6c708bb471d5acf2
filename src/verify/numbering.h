#pragma once

#include <algorithm>
#include <vector>

#include "automaton/dataset.h"
#include "shard/shard.h"

namespace dfamin::verify {

/// Returns one more than the largest element of `state_map` other than kNoState, or 0.
StateId find_output_limit(std::span<const StateId> state_map);

/// The checked numbering of the output states, and their distribution over the ranks.
///
/// The *representative* of an output state is its smallest member. A rank owns the output states whose
/// representatives it owns, and their local indexes ascend with their numbers.
class Numbering {
 public:
  /// Collective. Checks that every output state has a member in `state_map`, that the representatives ascend,
  /// and that the start state maps to the start state.
  Numbering(const Shard& shard, const Shape& output_shape, std::span<const StateId> state_map);

  const Shape& get_shape() const { return shape_; }

  /// For each of Shard::chunks, the possibly empty range of output states whose representatives it has.
  const std::vector<Chunk>& get_ranges() const { return ranges_; }

  /// For each local output state, the local index of its representative.
  std::span<const LocalIndex> get_representatives() const { return representatives_; }

  /// Requires that `output_state` is below the output's `state_count`.
  StateLocation locate_state(StateId output_state) const {
    const Owner* owner = find_owner(output_state);
    return {owner->location.rank, owner->location.index.add_offset(output_state - owner->first_state)};
  }

  /// Returns the last of the consecutive states from `output_state` on that have one owner.
  StateId find_last_state_of_run(StateId output_state) const {
    return find_owner(output_state)[1].first_state - 1;
  }

  /// Returns the range of the local piece with `row_count` rows from `first_state` on.
  Chunk locate_range(StateId first_state, std::size_t row_count) const {
    return {first_state, static_cast<StateId>(row_count), locate_state(first_state).index};
  }

  /// Collective. Returns this rank's pieces of a dataset that is indexed by output state, and checks that
  /// there is exactly one for each non-empty range.
  std::vector<PieceLocation> locate_pieces(const Shard& shard, const Dataset& dataset) const;

 private:
  struct Owner {
    StateId first_state = 0;
    StateLocation location;  ///< Of `first_state`.
  };

  const Owner* find_owner(StateId output_state) const {
    const std::size_t bucket = std::uint64_t{output_state} >> bucket_bits_;
    const Owner* owner = &owners_[bucket_owners_[bucket]];
    for (std::uint32_t count = bucket_owners_[bucket + 1] - bucket_owners_[bucket]; count > 1;
         count -= count / 2) {
      if (owner[count / 2].first_state <= output_state) owner += count / 2;
    }
    return owner + static_cast<int>(owner[1].first_state <= output_state);
  }

  void assign_ranges(const Shard& shard, std::span<const StateId> state_map);
  void find_representatives(const Shard& shard, std::span<const StateId> state_map);
  void index_owners();

  Shape shape_;
  std::vector<Chunk> ranges_;
  Buffer<LocalIndex> representatives_;
  Buffer<Owner> owners_;  ///< One per run of states with one owner, ascending, and a sentinel.
  unsigned bucket_bits_ = 0;
  Buffer<std::uint32_t> bucket_owners_;  ///< Element b indexes the owner of state `b << bucket_bits_`.
};

}  // namespace dfamin::verify
