#include "renumber/output_slots.h"

#include <fmt/core.h>

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

OutputSlots::OutputSlots(const Shard& shard, std::span<const StateId> state_map)
    : chunk_bits_(shard.chunk_bits), first_states_(1, 0) {
  Buffer<StateId> end_states(shard.chunks.size(), 0);
  for (LocalCount index = 0; index < state_map.size(); ++index) {
    StateId& end_state = end_states[index >> chunk_bits_];
    end_state = std::max<StateId>(end_state, state_map[index] + 1);  // kNoState wraps to 0.
  }
  const Delivery<std::byte> delivery = shard.communicator.exchange_bytes(
      std::vector<Bytes>(shard.rank_count), 0, {.announcement = std::as_bytes(std::span(end_states))});
  std::vector<ByteReader> readers(delivery.announcements.begin(), delivery.announcements.end());
  const StateCount chunk_size = StateCount{1} << chunk_bits_;
  for (StateNumber state = 0; state < shard.shape.state_count; state += chunk_size) {
    const StateId first_state = first_states_.back();
    first_states_.push_back(
        std::max(first_state, readers[shard.placement.locate_state(state).rank].read_value<StateId>()));
    if (first_states_.back() - first_state >
        std::min<StateNumber>(chunk_size, shard.shape.state_count - state))
      throw CorruptDataError(
          fmt::format("the state map skips output states in the chunk at state {}", state));
  }

  // Few buckets have the start of a chunk, so the branches of a search are predictable.
  constexpr std::size_t kBucketsPerChunk = 4;
  bucket_bits_ = get_bit_width(first_states_.back() / (kBucketsPerChunk * first_states_.size()));
  for (std::uint32_t chunk = 0; chunk + 1 < first_states_.size(); ++chunk) {
    while (StateNumber{bucket_chunks_.size()} << bucket_bits_ < first_states_[chunk + 1])
      bucket_chunks_.push_back(chunk);
  }
  bucket_chunks_.push_back(shard.placement.get_chunk_count() - 1);
}

StateRange OutputSlots::get_output_range(const Chunk& chunk) const {
  const StateId* bounds = &first_states_[chunk.first_state >> chunk_bits_];
  return {bounds[0], bounds[1] - bounds[0]};
}

void OutputSlots::convert_to_slots(std::span<StateId> output_states) const {
  const StateId state_count = first_states_.back();
  for (StateId& state : output_states) {
    if (state >= state_count) {
      if (state == kNoState) continue;
      throw CorruptDataError(fmt::format("output state is {}, expected less than {}", state, state_count));
    }
    const std::uint32_t* chunks = &bucket_chunks_[state >> bucket_bits_];
    std::size_t chunk = chunks[0];
    if (state >= first_states_[chunk + 1]) {
      chunk = std::upper_bound(&first_states_[chunk + 1], &first_states_[chunks[1] + 1], state) -
              &first_states_[1];
    }
    state += to_id(chunk << chunk_bits_) - first_states_[chunk];
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
