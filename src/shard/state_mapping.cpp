#include "shard/state_mapping.h"

#include <fmt/core.h>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

StateMapping::StateMapping(const Shard& shard, const Shape& shape, std::size_t batch_size)
    : placement_(shard.placement.place_shape(shape)),
      shard_(shard, shard.store, placement_),
      batch_size_(batch_size),
      values_(shard_) {
  for (const Chunk& chunk : shard_.chunks) std::ranges::fill(values_.select_range(chunk), kNoState);
}

Buffer<StateId> StateMapping::copy_local_values() const {
  Buffer<StateId> values;
  values.reserve(shard_.local_state_count);
  for (const Chunk& chunk : shard_.chunks) values.append(values_.select_range(chunk));
  return values;
}

void StateMapping::set_local_values(std::span<const StateId> values) {
  values_.set_local_values(values);
  exchange_summaries(shard_.communicator, {});
}

template <typename Visit>
void StateMapping::visit_batches(std::span<const StateId> states, std::size_t batch_count,
                                 Visit visit) const {
  Buffer<StateId> keys;
  Buffer<std::uint32_t> offsets;
  for (std::size_t batch = 1, offset = 0; batch <= batch_count; ++batch) {
    const std::size_t end_offset = batch * states.size() / batch_count;
    keys.resize(end_offset - offset);
    offsets.resize(keys.size());
    std::size_t count = 0;
    for (; offset < end_offset; ++offset) {
      if (states[offset] < shard_.shape.state_count) {
        keys[count] = states[offset];
        offsets[count++] = narrow_cast(offset);
      } else if (states[offset] != kNoState) {
        throw CorruptDataError(fmt::format("state is {}, expected less than state_count {}", states[offset],
                                           shard_.shape.state_count));
      }
    }
    visit(std::span(keys).first(count), std::span(offsets).first(count));
  }
}

void StateMapping::lower_values(std::span<const StateId> states, std::span<const StateId> bounds) {
  const auto lower_batch = [&](std::span<const StateId> keys, std::span<const std::uint32_t> offsets) {
    Buffer<StateId> key_bounds(keys.size());
    for (std::size_t index = 0; index < keys.size(); ++index) key_bounds[index] = bounds[offsets[index]];
    values_.lower_values(keys, key_bounds);
  };
  // This exchange also waits for the constructors of all ranks.
  const auto batch_count = narrow_cast(states.size() / batch_size_ + 1);
  visit_batches(states, std::ranges::max(exchange_summaries(shard_.communicator, {batch_count}))[0],
                lower_batch);
  exchange_summaries(shard_.communicator, {});
}

void StateMapping::map_states(std::span<StateId> states) const {
  const auto map_batch = [&](std::span<const StateId> keys, std::span<const std::uint32_t> offsets) {
    Buffer<StateId> values;
    values_.read_values(keys, values, CallMode::kOneSided);
    for (std::size_t index = 0; index < keys.size(); ++index) states[offsets[index]] = values[index];
  };
  visit_batches(states, states.size() / batch_size_ + 1, map_batch);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
