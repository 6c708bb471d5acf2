#include "shard/state_mapping.h"

#include <fmt/core.h>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

StateMapping::StateMapping(const Shard& shard, std::size_t batch_size)
    : shard_(shard), batch_size_(batch_size), values_(shard) {
  for (const Chunk& chunk : shard_.chunks) std::ranges::fill(select_chunk(chunk), kNoState);
}

Buffer<StateId> StateMapping::copy_local_values() const {
  Buffer<StateId> values;
  values.reserve(shard_.local_state_count);
  for (const Chunk& chunk : shard_.chunks) values.append(select_chunk(chunk));
  return values;
}

void StateMapping::visit_batches(std::span<const StateId> states, std::size_t batch_count, auto visit_local,
                                 auto visit_remote) const {
  // Other threads may write to a shared array, so all its states take the atomic path of DistributedArray.
  const Rank local_rank = values_.is_shared() ? kNoRank : shard_.rank;
  StateId* values = values_.get_memory().data();
  Buffer<StateId> keys;
  Buffer<std::uint32_t> offsets;
  for (std::size_t batch = 1, offset = 0; batch <= batch_count; ++batch) {
    const std::size_t end_offset = batch * states.size() / batch_count;
    keys.resize(end_offset - offset);
    offsets.resize(keys.size());
    std::size_t count = 0;
    for (; offset < end_offset; ++offset) {
      const StateId state = states[offset];
      if (state >= shard_.shape.state_count) {
        if (state == kNoState) continue;
        throw CorruptDataError(
            fmt::format("state is {}, expected less than state_count {}", state, shard_.shape.state_count));
      }
      if (const StateLocation owner = shard_.placement.locate_state(state); owner.rank == local_rank) {
        visit_local(values[owner.index], offset);
      } else {
        keys[count] = state;
        offsets[count++] = narrow_cast(offset);
      }
    }
    visit_remote(std::span(keys).first(count), std::span(offsets).first(count));
  }
}

void StateMapping::lower_values(std::span<const StateId> states, std::span<const StateId> bounds,
                                std::size_t max_count) {
  const auto lower_value = [&](StateId& value, std::size_t offset) {
    value = std::min(value, bounds[offset]);
  };
  const auto lower_batch = [&](std::span<const StateId> keys, std::span<const std::uint32_t> offsets) {
    Buffer<StateId> key_bounds(keys.size());
    for (std::size_t index = 0; index < keys.size(); ++index) key_bounds[index] = bounds[offsets[index]];
    values_.lower_values(keys, key_bounds);
  };
  values_.synchronize_ranks();
  visit_batches(states, max_count / batch_size_ + 1, lower_value, lower_batch);
  values_.synchronize_ranks();
}

void StateMapping::map_states(std::span<StateId> states) const {
  const auto map_state = [&](StateId value, std::size_t offset) { states[offset] = value; };
  const auto map_batch = [&](std::span<const StateId> keys, std::span<const std::uint32_t> offsets) {
    Buffer<StateId> values;
    values_.read_values(keys, values, CallMode::kOneSided);
    for (std::size_t index = 0; index < keys.size(); ++index) states[offsets[index]] = values[index];
  };
  visit_batches(states, states.size() / batch_size_ + 1, map_state, map_batch);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
