#include "renumber/user_result.h"

#include <deque>

#include "automaton/output_windows.h"
#include "renumber/output_numbering.h"
#include "rows/row_set.h"
#include "shard/piece_range.h"
#include "shard/piece_tasks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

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
  /// Collective. The `pieces` of a rank must be adjacent: rows of distant ones take a third more bytes.
  OutputTranslator(const Context& context, const Shape& shape, const OutputNumbering& numbering,
                   std::span<const PieceLocation> pieces)
      : context_(context), shape_(shape), numbering_(numbering), windows_(choose_windows(shard_, shape)) {
    for (const PieceLocation& piece : pieces) states_.append(list_states(piece.first_state, piece.row_count));
    states_.push_back(to_id(shape_.start_state));
    numbering_.map_states(states_);
    shape_.start_state = states_.back();
    if (std::ranges::max(states_) >= shape_.state_count)
      throw CorruptDataError("an internal output state has no number in the user's numbering");
    tasks_ = make_tasks(pieces, states_);
  }

  /// In the user's numbering.
  const Shape& get_shape() const { return shape_; }
  DatasetWriter& get_writer() { return writer_; }

  /// Collective. Starts to store the rows of all ranks' pieces. Called once.
  void write_rows() {
    const auto decode_piece = [&](const PieceTask& task, std::size_t index, ByteSpan encoded,
                                  PackedRows& rows) {
      const PieceLocation& location = task.pieces[index].location;
      rows = codec_.decode_piece({location.first_state, location.row_count, {.bytes = encoded}}).rows;
    };
    const std::size_t batch_count = states_.size() / context_.batch_row_count + 1;
    std::size_t batch = 0;
    const auto process_batch = [&](std::span<const PieceTask> tasks) {
      shard_.report_step({"restoring rows", std::min(batch++, batch_count), batch_count});
      translate_tasks(tasks);
    };
    run_piece_tasks(shard_, std::move(tasks_),
                    {.decode_piece = decode_piece,
                     .process_batch = process_batch,
                     .max_batch_patch_count = context_.batch_state_count,
                     .min_batch_count = batch_count});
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
    std::size_t row_count = 0;
    for (const PieceTask& task : tasks) {
      row_count += task.get_column<StateId>(kStates).size();
      for (const TaskPiece& piece : task.pieces) targets.append(piece.rows->patch_targets);
    }
    numbering_.map_states(targets);
    // Local, so that the lookups of each batch use the same pages.
    RowSet rows(shape_.symbol_count);
    rows.reserve_rows(std::min(row_count, context_.batch_row_count + (std::size_t{1} << shard_.chunk_bits)));
    Buffer<StateId> positions;
    StateNumber end_state = kStateNumberLimit;
    for (std::span<const StateId> remaining = targets; const PieceTask& task : tasks) {
      std::span<const StateId> states = task.get_column<StateId>(kStates);
      // Adjacent tasks have adjacent positions, so they share pieces.
      if (std::exchange(end_state, task.first_state + states.size()) != task.first_state) {
        flush_rows(rows, positions);
        positions = Buffer<StateId>(task.get_column<StateId>(kPositions));
      }
      for (const TaskPiece& piece : task.pieces) {
        if (rows.get_row_count() >= context_.batch_row_count) flush_rows(rows, positions);
        append_unpacked_rows(*piece.rows, remaining, rows.rows);
        rows.states.append(states.first(piece.rows->get_row_count()));
        states = states.subspan(piece.rows->get_row_count());
        remaining = remaining.subspan(piece.rows->patch_targets.size());
      }
    }
    flush_rows(rows, positions);
  }

  /// Starts to store `rows`, and advances the next of the `positions` in each window.
  void flush_rows(RowSet& rows, std::span<StateId> positions) {
    std::vector<RowIndexes> windows(positions.size());
    for (std::uint32_t row = 0; row < rows.get_row_count(); ++row)
      windows[windows_.find_window(rows.states[row])].push_back(row);
    for (std::size_t window = 0; window < windows.size(); ++window) {
      for (const std::span<const std::uint32_t> piece : codec_.split_into_pieces(windows[window])) {
        writer_.add_piece(positions[window], piece.size(), codec_.encode_piece(rows, piece));
        positions[window] += piece.size();
      }
    }
    writer_.flush_segment();
    rows.clear_rows();
  }

  const Context& context_;
  const Shard& shard_ = context_.shard;
  Shape shape_;
  const OutputNumbering& numbering_;
  OutputWindows windows_;
  RowSetCodec codec_{shape_, shard_.profile.compresses_segments, windows_.get_count()};
  DatasetWriter writer_{shard_.store, Retention::kResult};
  // The columns of `tasks_` refer to these two.
  Buffer<StateId>
      states_;  ///< The user's number of each state of the pieces, and then that of the start state.
  std::deque<Buffer<StateId>> task_positions_;
  std::vector<PieceTask> tasks_;
};

}  // namespace

UserResult store_user_result(const Context& context, const Dataset& user_states,
                             const StoredAutomaton& internal_output, const Dataset& internal_state_map,
                             SegmentStore& internal_store) {
  const Shard& shard = context.shard;
  shard.report_step({"restoring the numbering"});
  const PositionRanges ranges(shard, internal_output.shape.state_count);
  const auto get_rank = [&](std::size_t dataset, StateNumber state) {
    return dataset == 0 ? ranges.find_owner(state) : find_piece_owner(shard, state);
  };
  const std::vector<std::vector<PieceLocation>> pieces = distribute_pieces(
      shard, std::array{&internal_output.rows, &user_states, &internal_state_map}, get_rank);
  const auto column_pieces = std::span(pieces).subspan(1);
  for (const std::vector<PieceLocation>& column : column_pieces) require_chunk_coverage(shard, column);
  std::vector<Bytes> columns = read_located_columns(shard, column_pieces, sizeof(StateId));

  OutputNumbering numbering(context, std::move(columns[0]).reinterpret_as<StateId>(),
                            std::move(columns[1]).reinterpret_as<StateId>());
  OutputTranslator translator(context, internal_output.shape, numbering, pieces[0]);
  // The writes follow the exchanges, which they would delay.
  DatasetWriter state_map_writer(shard.store, Retention::kResult);
  DatasetWriter permutation_writer(internal_store, Retention::kResult);
  numbering.append_columns(state_map_writer, permutation_writer);
  translator.write_rows();
  UserResult result{{translator.get_shape()}};
  collect_segments(shard, std::array{&translator.get_writer(), &state_map_writer, &permutation_writer},
                   std::array{&result.output.rows, &result.state_map, &result.user_output_states});
  return result;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
