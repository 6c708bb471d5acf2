#include "renumber/user_result.h"

#include <deque>

#include "automaton/output_windows.h"
#include "rows/row_set.h"
#include "shard/chunk_scan.h"
#include "shard/piece_range.h"
#include "shard/piece_tasks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

/// Collective. `mapping` has the distance of each reachable state from the smallest equivalent one. Numbers
/// those smallest states in ascending order, and returns the state map of this rank.
Buffer<StateId> number_smallest_members(StateMapping& mapping) {
  const Shard& shard = mapping.get_shard();
  const Buffer<StateId> distances = mapping.copy_local_values();
  Buffer<StateId> counts;
  for (const Chunk& chunk : shard.chunks)
    counts.push_back(
        std::ranges::count(std::span(distances).subspan(chunk.first_index, chunk.state_count), 0U));
  ChunkScan scan = scan_chunks(shard, std::move(counts), std::plus());
  Buffer<StateId> numbers(distances.size(), kNoState);
  Buffer<StateId> smaller_members(distances.size(), kNoState);
  for (StateId* next_number = scan.prefixes.data(); const Chunk& chunk : shard.chunks) {
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      const std::size_t index = chunk.first_index + row;
      if (distances[index] == 0) {
        numbers[index] = (*next_number)++;
      } else if (distances[index] != kNoState) {
        smaller_members[index] = chunk.first_state + row - distances[index];
      }
    }
    ++next_number;
  }
  mapping.set_local_values(numbers);
  mapping.map_states(smaller_members);
  std::ranges::transform(numbers, smaller_members, numbers.begin(), std::ranges::min);
  return numbers;
}

/// Collective. Numbers the internal output states by their smallest members in the user's numbering, and
/// starts to store the user's state map.
void number_output_states(const Context& context, const Dataset& user_state_column,
                          const Dataset& internal_state_map, StateMapping& user_output_states,
                          DatasetWriter& state_map_writer) {
  const Shard& shard = context.shard;
  StateMapping numbers(shard, shard.shape, context.batch_state_count);
  {
    std::vector<Bytes> columns =
        read_columns(shard, std::array{&user_state_column, &internal_state_map}, sizeof(StateId));
    const auto user_states = std::move(columns[0]).reinterpret_as<StateId>();
    auto values = std::move(columns[1]).reinterpret_as<StateId>();
    user_output_states.lower_values(values, user_states);
    user_output_states.map_states(values);
    std::ranges::transform(user_states, values, values.begin(), [](StateId state, StateId smallest_member) {
      return smallest_member == kNoState ? kNoState : state - smallest_member;
    });
    numbers.lower_values(user_states, values);
  }
  const Buffer<StateId> state_map = number_smallest_members(numbers);
  Buffer<StateId> output_states = user_output_states.copy_local_values();
  numbers.map_states(output_states);
  // Its exchange also ends the lookups in `numbers`.
  user_output_states.set_local_values(output_states);
  append_column(numbers.get_shard(), std::as_bytes(std::span(state_map)), sizeof(StateId), state_map_writer);
}

/// Collective. Each node usually downloads one part.
OutputWindows choose_windows(const Shard& shard, const Shape& shape) {
  const bool is_first_of_node = shard.communicator.get_node_ranks().first == shard.rank;
  return OutputWindows::choose_windows(
      shape,
      narrow_cast(sum_summaries(exchange_summaries(shard.communicator, {is_first_of_node ? 1U : 0U}), 0)));
}

/// Collective. Returns for each window the first position of this rank's `row_counts` in it. Window w is
/// divided by rank w modulo the rank count.
Buffer<StateId> allocate_positions(const Shard& shard, const OutputWindows& windows,
                                   std::span<const StateId> row_counts) {
  Outbox<StateId> outbox(shard.rank_count);
  for (std::size_t window = 0; window < row_counts.size(); ++window)
    outbox[window % shard.rank_count].push_back(row_counts[window]);
  outbox = exchange_records(shard.communicator, outbox).messages;
  for (std::size_t index = 0; index < outbox[0].size(); ++index) {
    StateId position = windows.get_first_state(index * shard.rank_count + shard.rank);
    for (Buffer<StateId>& message : outbox)
      message[index] = std::exchange(position, position + message[index]);
  }
  outbox = exchange_records(shard.communicator, outbox).messages;
  Buffer<StateId> positions;
  for (std::size_t window = 0; window < row_counts.size(); ++window)
    positions.push_back(outbox[window % shard.rank_count][window / shard.rank_count]);
  return positions;
}

/// Translates ranges of the internal output, and divides each by window. The rows keep the internal order, in
/// which they compress. A task writes many times the bytes that it reads, so stealing it pays.
class OutputTranslator {
 public:
  /// Collective.
  OutputTranslator(const Context& context, const Shape& shape, const StateMapping& user_output_states)
      : context_(context),
        shape_(shape),
        user_output_states_(user_output_states),
        windows_(choose_windows(shard_, shape)) {}

  /// Collective.
  StoredAutomaton store_output(const PieceRange& range) {
    StoredAutomaton output{shape_};
    Buffer<StateId> states{to_id(shape_.start_state)};
    for (const PieceLocation& piece : range.get_locations())
      states.append(list_states(piece.first_state, piece.row_count));
    user_output_states_.map_states(states);
    output.shape.start_state = states[0];
    if (std::ranges::max(states) >= shape_.state_count)
      throw CorruptDataError("an internal output state has no number in the user's numbering");

    const auto decode_piece = [&](const PieceTask& task, std::size_t index, ByteSpan encoded,
                                  PackedRows& rows) {
      const PieceLocation& location = task.pieces[index].location;
      rows = codec_.decode_piece({location.first_state, location.row_count, {.bytes = encoded}}).rows;
    };
    std::size_t batch = 0;
    const auto process_batch = [&](std::span<const PieceTask> tasks) {
      shard_.report_step(
          {"restoring rows", std::min(batch++, range.get_batch_count()), range.get_batch_count()});
      translate_tasks(tasks);
    };
    rows_.reserve_rows(context_.batch_row_count + (std::size_t{1} << shard_.chunk_bits));
    run_piece_tasks(shard_, make_tasks(range.get_locations(), std::span(states).subspan(1)),
                    {.decode_piece = decode_piece,
                     .process_batch = process_batch,
                     .max_batch_patch_count = context_.batch_state_count,
                     .min_batch_count = range.get_batch_count()});
    collect_segments(shard_, writer_, output.rows);
    return output;
  }

 private:
  /// A task has the user's number of each of its states, and its first position in each window.
  enum Column : std::uint8_t { kStates, kPositions };

  /// Collective.
  std::vector<PieceTask> make_tasks(std::span<const PieceLocation> pieces, std::span<const StateId> states) {
    constexpr std::size_t kTasksPerBatch = 16;
    const std::size_t task_row_count =
        context_.batch_row_count / (shares_arrays(shard_) ? 1 : kTasksPerBatch);
    std::vector<PieceTask> tasks;
    Buffer<StateId> row_counts(windows_.get_count(), 0);
    for (auto piece = pieces.begin(); piece != pieces.end();) {
      PieceTask& task = tasks.emplace_back(PieceTask{piece->first_state});
      std::size_t row_count = 0;
      do {
        row_count += piece->row_count;
        task.pieces.push_back({*piece++});
      } while (piece != pieces.end() && row_count + piece->row_count <= task_row_count);
      task.add_column(states.first(row_count));
      task.add_column(task_positions_.emplace_back(row_counts));
      for (const StateId state : states.first(row_count)) ++row_counts[windows_.find_window(state)];
      states = states.subspan(row_count);
    }
    const Buffer<StateId> first_positions = allocate_positions(shard_, windows_, row_counts);
    for (Buffer<StateId>& positions : task_positions_)
      std::ranges::transform(positions, first_positions, positions.begin(), std::plus());
    return tasks;
  }

  void translate_tasks(std::span<const PieceTask> tasks) {
    Buffer<StateId> targets;
    for (const PieceTask& task : tasks) {
      for (const TaskPiece& piece : task.pieces) targets.append(piece.rows->patch_targets);
    }
    user_output_states_.map_states(targets);
    Buffer<StateId> positions;
    StateNumber end_state = kStateNumberLimit;
    for (std::span<const StateId> remaining = targets; const PieceTask& task : tasks) {
      std::span<const StateId> states = task.get_column<StateId>(kStates);
      // Adjacent tasks have adjacent positions, so they share pieces.
      if (std::exchange(end_state, task.first_state + states.size()) != task.first_state) {
        flush_rows(positions);
        positions = Buffer<StateId>(task.get_column<StateId>(kPositions));
      }
      for (const TaskPiece& piece : task.pieces) {
        if (rows_.get_row_count() >= context_.batch_row_count) flush_rows(positions);
        append_unpacked_rows(*piece.rows, remaining, rows_.rows);
        rows_.states.append(states.first(piece.rows->get_row_count()));
        states = states.subspan(piece.rows->get_row_count());
        remaining = remaining.subspan(piece.rows->patch_targets.size());
      }
    }
    flush_rows(positions);
  }

  /// Starts to store `rows_`, and advances the next of the `positions` in each window.
  void flush_rows(std::span<StateId> positions) {
    std::vector<RowIndexes> windows(positions.size());
    for (std::uint32_t row = 0; row < rows_.get_row_count(); ++row)
      windows[windows_.find_window(rows_.states[row])].push_back(row);
    for (std::size_t window = 0; window < windows.size(); ++window) {
      for (const std::span<const std::uint32_t> rows : codec_.split_into_pieces(windows[window])) {
        writer_.add_piece(positions[window], rows.size(), codec_.encode_piece(rows_, rows));
        positions[window] += rows.size();
      }
    }
    writer_.flush_segment();
    rows_.clear_rows();
  }

  const Context& context_;
  const Shard& shard_ = context_.shard;
  Shape shape_;
  const StateMapping& user_output_states_;
  OutputWindows windows_;
  RowSetCodec codec_{shape_, shard_.profile.compresses_segments, windows_.get_count()};
  DatasetWriter writer_{shard_.store, Retention::kResult};
  std::deque<Buffer<StateId>> task_positions_;
  RowSet rows_{shape_.symbol_count};
};

}  // namespace

UserResult store_user_result(const Context& context, const Dataset& user_states,
                             const StoredAutomaton& internal_output, const Dataset& internal_state_map) {
  const Shard& shard = context.shard;
  shard.report_step({"restoring the numbering"});
  StateMapping user_output_states(shard, internal_output.shape, context.batch_state_count);
  // These exchanges precede the writes, which would delay them.
  const PieceRange range(shard, internal_output, context.batch_row_count);
  OutputTranslator translator(context, internal_output.shape, user_output_states);
  DatasetWriter state_map_writer(shard.store, Retention::kResult);
  number_output_states(context, user_states, internal_state_map, user_output_states, state_map_writer);
  DatasetWriter permutation_writer(shard.store, Retention::kScratch);
  append_column(user_output_states.get_shard(),
                user_output_states.copy_local_values().reinterpret_as<std::byte>(), sizeof(StateId),
                permutation_writer);

  UserResult result{translator.store_output(range)};
  collect_segments(shard, state_map_writer, result.state_map);
  collect_segments(shard, permutation_writer, result.user_output_states);
  return result;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
