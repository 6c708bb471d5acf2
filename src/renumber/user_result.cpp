#include "renumber/user_result.h"

#include "automaton/output_window.h"
#include "shard/chunk_scan.h"
#include "shard/piece_range.h"

namespace dfamin::renumber {
namespace {

/// Collective. Replaces the distinct `states` of all ranks by 0, 1, 2, ... in ascending order.
void compact_states(const Context& context, std::span<StateId> states) {
  StateMapping numbers(context.shard, context.shard.shape, context.batch_state_count);
  const Shard& shard = numbers.get_shard();
  numbers.lower_values(states, Buffer<StateId>(states.size(), 0));
  Buffer<StateId> values = numbers.copy_local_values();
  const auto select_chunk = [&](const Chunk& chunk) {
    return std::span(values).subspan(chunk.first_index, chunk.state_count);
  };
  Buffer<StateId> counts;
  for (const Chunk& chunk : shard.chunks) counts.push_back(std::ranges::count(select_chunk(chunk), 0U));
  ChunkScan scan = scan_chunks(shard, std::move(counts), std::plus());
  for (std::size_t index = 0; index < shard.chunks.size(); ++index) {
    for (StateId& value : select_chunk(shard.chunks[index])) {
      if (value == 0) value = scan.prefixes[index]++;
    }
  }
  numbers.set_local_values(values);
  numbers.map_states(states);
  numbers.finish_lookups();
}

/// Collective. Numbers the internal output states by their smallest members in the user's numbering, and
/// starts to store the user's state map.
void number_output_states(const Context& context, const Dataset& user_state_column,
                          const Dataset& internal_state_map, StateMapping& user_output_states,
                          DatasetWriter& state_map_writer) {
  const Shard& shard = context.shard;
  const Buffer<StateId> user_states = read_column<StateId>(shard, user_state_column);
  Buffer<StateId> output_states = read_column<StateId>(shard, internal_state_map);
  user_output_states.lower_values(output_states, user_states);
  Buffer<StateId> smallest_members = user_output_states.copy_local_values();
  compact_states(context, smallest_members);
  user_output_states.set_local_values(std::exchange(smallest_members, {}));

  user_output_states.map_states(output_states);
  StateMapping state_map(shard, shard.shape, context.batch_state_count);
  state_map.lower_values(user_states, output_states);
  const Buffer<StateId> values = state_map.copy_local_values();
  append_column(state_map.get_shard(), std::as_bytes(std::span(values)), sizeof(StateId), state_map_writer);
}

/// Collective. Returns for each window of an output the first position of this rank's `states` in it. Window
/// w is divided by rank w modulo the rank count.
Buffer<StateId> allocate_positions(const Shard& shard, const Shape& shape, std::span<const StateId> states) {
  const unsigned window_bits = get_window_bits(shape);
  Buffer<StateId> counts(((shape.state_count - 1) >> window_bits) + 1, 0);
  for (const StateId state : states) ++counts[std::min(state, shape.state_count - 1) >> window_bits];
  Outbox<StateId> outbox(shard.rank_count);
  for (std::size_t window = 0; window < counts.size(); ++window)
    outbox[window % shard.rank_count].push_back(counts[window]);
  outbox = exchange_records(shard.communicator, outbox).messages;
  for (std::size_t index = 0; index < outbox[0].size(); ++index) {
    StateId position = (index * shard.rank_count + shard.rank) << window_bits;
    for (Buffer<StateId>& message : outbox)
      message[index] = std::exchange(position, position + message[index]);
  }
  outbox = exchange_records(shard.communicator, outbox).messages;
  Buffer<StateId> positions;
  for (std::size_t window = 0; window < counts.size(); ++window)
    positions.push_back(outbox[window % shard.rank_count][window / shard.rank_count]);
  return positions;
}

/// Collective. Each rank divides its range of the internal output by window, and stores the rows itself. They
/// keep the internal order, in which they compress.
StoredAutomaton store_output(const Context& context, const StoredAutomaton& internal_output,
                             const StateMapping& user_output_states) {
  const Shard& shard = context.shard;
  StoredAutomaton output{internal_output.shape};
  RowSetCodec codec(output.shape, shard.profile.compresses_segments);
  const PieceRange range(shard, internal_output, context.batch_row_count);
  Buffer<StateId> states;
  for (const PieceLocation& piece : range.get_locations())
    states.append(list_numbers(piece.first_state, piece.row_count));
  user_output_states.map_states(states);
  Buffer<StateId> positions = allocate_positions(shard, output.shape, states);

  DatasetWriter writer(shard.store, Retention::kResult);
  RowSet batch(output.shape.symbol_count);
  batch.reserve_rows(context.batch_row_count + (std::size_t{1} << shard.chunk_bits));
  const auto store_batch = [&](std::span<const Piece> encoded_pieces) {
    std::vector<PackedRowSet> pieces;
    for (const Piece& piece : encoded_pieces) pieces.push_back(codec.decode_piece(piece));
    std::vector<std::span<StateId>> targets;
    for (PackedRowSet& piece : pieces) {
      for (StateId& state : piece.states) state = states[state - range.get_locations()[0].first_state];
      targets.emplace_back(piece.rows.patch_targets);
    }
    map_arrays(user_output_states, targets);
    batch.clear_rows();
    for (PackedRowSet& piece : pieces) batch.append_rows(codec.unpack_piece(std::exchange(piece, {})));

    std::vector<RowIndexes> windows(positions.size());
    const unsigned window_bits = get_window_bits(output.shape);
    for (std::uint32_t row = 0; row < batch.get_row_count(); ++row)
      windows.at(batch.states[row] >> window_bits).push_back(row);
    for (std::size_t window = 0; window < windows.size(); ++window) {
      for (const std::span<const std::uint32_t> rows : codec.split_into_pieces(windows[window])) {
        writer.add_piece(positions[window], rows.size(), codec.encode_piece(batch, rows));
        positions[window] += rows.size();
      }
    }
    writer.flush_segment();
  };
  range.visit_batches("restoring rows", store_batch);
  user_output_states.map_states({&output.shape.start_state, 1});
  user_output_states.finish_lookups();
  collect_segments(shard, writer, output.rows);
  return output;
}

}  // namespace

UserResult store_user_result(const Context& context, const Dataset& user_states,
                             const StoredAutomaton& internal_output, const Dataset& internal_state_map) {
  const Shard& shard = context.shard;
  shard.report_step({"restoring the numbering"});
  StateMapping user_output_states(shard, internal_output.shape, context.batch_state_count);
  DatasetWriter state_map_writer(shard.store, Retention::kResult);
  number_output_states(context, user_states, internal_state_map, user_output_states, state_map_writer);
  DatasetWriter permutation_writer(shard.store, Retention::kScratch);
  append_column(user_output_states.get_shard(),
                user_output_states.copy_local_values().reinterpret_as<std::byte>(), sizeof(StateId),
                permutation_writer);

  UserResult result{store_output(context, internal_output, user_output_states)};
  collect_segments(shard, state_map_writer, result.state_map);
  collect_segments(shard, permutation_writer, result.user_output_states);
  return result;
}

}  // namespace dfamin::renumber
