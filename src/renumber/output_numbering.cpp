#include "renumber/output_numbering.h"

#include "base/record_codec.h"
#include "shard/chunk_scan.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

/// Collective. Numbers the states whose value is 0 in ascending order.
void number_marked_states(const Shard& shard, StateMapping& mapping) {
  Buffer<StateId> counts;
  for (const Chunk& chunk : shard.chunks)
    counts.push_back(std::ranges::count(mapping.select_chunk(chunk), 0U));
  ChunkScan scan = scan_chunks(shard, std::move(counts), std::plus());
  for (const StateId* prefix = scan.prefixes.data(); const Chunk& chunk : shard.chunks) {
    for (StateId number = *prefix++; StateId & value : mapping.select_chunk(chunk)) {
      const auto is_marked = static_cast<StateId>(value == 0);
      value |= number;  // kNoState has all bits.
      number += is_marked;
    }
  }
}

/// Sets the element of `user_states` to kNoState for each state that is unreachable, and for each that is the
/// smallest member of an output state with a slot in its own chunk.
void remove_numbered_states(const Shard& shard, const StateMapping& smallest_members,
                            std::span<const StateId> slots, std::span<StateId> user_states) {
  for (const Chunk& chunk : shard.chunks) {
    const std::span<const StateId> members = smallest_members.select_chunk(chunk);
    for (std::size_t index = chunk.first_index; index < chunk.first_index + members.size(); ++index) {
      const StateId offset = slots[index] - chunk.first_state;
      if (slots[index] == kNoState || (offset < members.size() && members[offset] == user_states[index]))
        user_states[index] = kNoState;
    }
  }
}

}  // namespace

OutputNumbering::OutputNumbering(const Context& context, Buffer<StateId> user_states,
                                 Buffer<StateId> state_map)
    : shard_(context.shard), slots_(shard_, state_map), numbers_(shard_, context.batch_state_count) {
  const std::size_t max_count = std::size_t{shard_.placement.get_max_owned_count()} << shard_.chunk_bits;
  // `numbers_` first has the smallest member of each output state.
  slots_.convert_to_slots(state_map);
  numbers_.lower_values(state_map, user_states, max_count);
  remove_numbered_states(shard_, numbers_, state_map, user_states);

  StateMapping user_state_map(shard_, context.batch_state_count);
  {
    Buffer<StateId> members = numbers_.copy_local_values();
    user_state_map.lower_values(members, Buffer<StateId>(members.size(), 0), max_count);
    number_marked_states(shard_, user_state_map);
    user_state_map.synchronize_ranks();
    user_state_map.map_states(members);
    numbers_.set_local_values(members);
  }
  numbers_.synchronize_ranks();

  numbers_.map_states(state_map);
  user_state_map.lower_values(user_states, state_map, max_count);
  state_map = {};
  user_state_map_ = user_state_map.copy_local_values();
}

void OutputNumbering::append_columns(DatasetWriter& state_map_writer, DatasetWriter& number_writer) {
  append_column(shard_, std::move(user_state_map_).reinterpret_as<std::byte>(), sizeof(StateId),
                state_map_writer);
  for (const Chunk& chunk : shard_.chunks) {
    const auto [first_state, count] = slots_.get_output_range(chunk);
    if (count == 0) continue;
    number_writer.add_piece(first_state, count,
                            encode_records(numbers_.select_chunk(chunk).first(count), RecordCoding::kStable));
  }
  number_writer.flush_segment();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
