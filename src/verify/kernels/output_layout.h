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

  /// Requires that `output_state` is below the `state_count` of get_shape().
  OwnerRange find_owner(StateNumber output_state) const {
    const std::size_t chunk = find_chunk(output_state);
    return {placement_.locate_state(placement_.get_first_state(chunk)).rank, chunk_ends_[chunk]};
  }

  /// Returns the input state whose offset in its chunk is that of `output_state` in the range of this chunk.
  /// Has the requirement of find_owner.
  StateNumber find_slot(StateNumber output_state) const {
    const std::size_t chunk = find_chunk(output_state);
    return placement_.get_first_state(chunk) + output_state - (chunk == 0 ? 0 : chunk_ends_[chunk - 1]);
  }

 private:
  std::size_t find_chunk(StateNumber output_state) const {
    const std::uint32_t* bucket = &bucket_chunks_[output_state >> bucket_bits_];
    return std::upper_bound(&chunk_ends_[bucket[0]], &chunk_ends_[bucket[1]], output_state) -
           chunk_ends_.data();
  }

  const Placement& placement_;
  Shape shape_;
  StateId start_state_ = 0;
  LocalCount local_count_ = 0;
  std::vector<Chunk> ranges_;
  Buffer<StateId> chunk_ends_;  ///< For each chunk of the job, the end of its output states.
  unsigned bucket_bits_ = 0;
  /// Element b is the chunk of the output state `b << bucket_bits_`, or the last chunk. There are fewer than
  /// chunks.
  Buffer<std::uint32_t> bucket_chunks_;
};

/// Finds the owners of output states that do not descend.
class OwnerCursor {
 public:
  explicit OwnerCursor(const OutputLayout& layout) : layout_(layout) {}

  Rank find_owner(StateNumber output_state) {
    if (output_state >= range_.end_state) range_ = layout_.find_owner(output_state);
    return range_.owner;
  }

 private:
  const OutputLayout& layout_;
  OwnerRange range_{};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
