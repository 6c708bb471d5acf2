// The order of the checks. Each file of checks/ states one property, and kernels/ has the fast code.
#include "verify/verify.h"

#include "rows/row_digest.h"
#include "verify/checks/equivalence.h"
#include "verify/checks/input.h"
#include "verify/checks/jumps.h"
#include "verify/checks/lineage.h"
#include "verify/checks/minimality.h"
#include "verify/checks/numbering.h"
#include "verify/checks/reachability.h"
#include "verify/checks/traces.h"
#include "verify/kernels/member_counts.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace verify {
namespace {

/// The columns of the input sweep, by LocalIndex.
struct InputColumns {
  Buffer<StateId> state_map;
  Buffer<SearchDepth> search_depths;  ///< Empty if none are stored.
};

/// Collective. Lists the pieces of the state map in `verified`.
InputColumns read_input_columns(const Shard& shard, const Quotient& quotient, Progress& progress,
                                Buffer<VerifiedPiece>& verified) {
  std::vector datasets{&quotient.state_map};
  if (progress.has_search_depths()) datasets.push_back(&quotient.search_depths);
  const auto pieces = locate_owned_pieces(shard, datasets);
  std::vector<Bytes> records = read_located_columns(shard, pieces, sizeof(StateId));
  records.resize(2);
  InputColumns columns{std::move(records[0]).reinterpret_as<StateId>(),
                       std::move(records[1]).reinterpret_as<SearchDepth>()};
  const StateId* entry = columns.state_map.data();
  for (const PieceLocation& piece : pieces[0]) {
    verified.push_back({piece, digest_state_map(piece.first_state, std::span(entry, piece.row_count))});
    progress.totals.state_map_digest += verified.back().digest;
    entry += piece.row_count;
  }
  progress.totals.reachable_state_count =
      shard.local_state_count - std::ranges::count(columns.state_map, kNoState);
  return columns;
}

/// Collective. Returns the pieces that cover this rank's chunks.
std::vector<TaskPiece> find_input_pieces(const Shard& shard, const VerificationTask& task) {
  std::vector<TaskPiece> pieces;
  if (!task.take_loaded_input) {
    for (const PieceLocation& location : locate_owned_pieces(shard, task.input.rows))
      pieces.push_back({location});
    return pieces;
  }
  std::vector<PieceLocation> locations;
  for (const LoadedPiece& piece : task.take_loaded_input()) {
    if (!piece.is_intact())
      fail_check("the input piece at state {} has changed since it was loaded", piece.first_state);
    locations.push_back(pieces.emplace_back(make_task_piece(piece)).location);
  }
  require_chunk_coverage(shard, locations);
  return pieces;
}

/// Collective. Returns a task for each local chunk, with the columns of InputColumn.
std::vector<PieceTask> make_input_tasks(const Context& context, std::span<const StateId> state_map,
                                        const ReachabilityCheck& reachability,
                                        std::span<const StateId> member_counts) {
  std::vector<TaskPiece> pieces = find_input_pieces(context.shard, context.task);
  auto piece = pieces.begin();
  std::vector<PieceTask> tasks;
  for (const Chunk& chunk : context.shard.chunks) {
    const Chunk& range = context.layout.get_ranges()[tasks.size()];
    PieceTask task{chunk.first_state};
    for (; piece != pieces.end() && piece->location.first_state - chunk.first_state < chunk.state_count;
         ++piece)
      task.pieces.push_back(std::move(*piece));
    if (range.state_count != 0) task.pieces.push_back(context.reader.get_output_piece(range));
    task.add_column(std::span(&range, 1));
    task.add_column(state_map.subspan(chunk.first_index, chunk.state_count));
    task.add_column(reachability.select_depths(chunk));
    task.add_column(member_counts.subspan(range.first_index, range.state_count));
    tasks.push_back(std::move(task));
  }
  return tasks;
}

/// Collective. The properties of the input rows share one sweep, and one lookup of their targets. Returns the
/// totals of all ranks.
Totals sweep_input_rows(const Context& context, InputColumns columns, EquivalenceCheck& equivalence) {
  Progress& progress = context.progress;
  const Buffer<StateId> member_counts = count_distant_members(context, columns.state_map);
  ReachabilityCheck reachability(context, columns.state_map, std::move(columns.search_depths));
  const auto check_batch = [&](const RowBatch& batch) {
    // Not earlier, because the first batch waits for its output rows.
    context.reader.start_reads();
    reachability.visit_targets(batch, [&](const RowPiece& piece, std::span<const StateId> mapped_targets) {
      add_input_checksum(context, piece);
      equivalence.check_piece(piece, mapped_targets);
    });
  };
  Totals totals;
  const auto finish_range = [&](StateId end_state) {
    const bool is_last = end_state == kNoState;
    // Before the exchange, so that no rank saves the end of a sweep that fails.
    if (is_last) reachability.check_all_proved();
    totals = progress.finish_range(std::array{kInputCheck}, end_state);
    if (is_last) progress.unproved_states.clear();
    // The last save stores no column, and spares a resumed run the whole setup of this sweep.
    if (!progress.is_save_due(is_last ? 0.1 : 1)) return;
    if (!is_last) {
      context.task.begin_save();
      progress.unproved_states = reachability.write_unproved_states();
    }
    progress.save_state();
  };
  // This sweep reads from storage, so spare memory does not enlarge its batches. Several batches overlap
  // those reads, and leave tasks to steal from a rank that is unexpectedly slow.
  sweep_rows(context, {kInputCheck, context.task.get_batch_bytes(),
                       make_input_tasks(context, columns.state_map, reachability, member_counts), check_batch,
                       finish_range});
  return totals;
}

/// Collective. Lists the output pieces that this rank has read in `verified`, and returns the totals of all
/// ranks.
Totals check_input_rows(const Context& context, InputColumns columns, Buffer<VerifiedPiece>& verified) {
  EquivalenceCheck equivalence(context, verified);
  const StateId position = context.progress.get_position(kInputCheck);
  if (position != 0)
    visit_output_pieces(context, position,
                        [&](const TaskPiece& piece) { equivalence.expand_output_piece(piece); });
  const Totals totals = position == kNoState ? context.progress.reduce_totals()
                                             : sweep_input_rows(context, std::move(columns), equivalence);
  check_input_checksum(context, totals.rows.input_checksum);
  EquivalenceCheck::check_distant_members(totals);
  return totals;
}

VerifiedResult run_checks(const Shard& shard, const VerificationTask& task, ByteSpan initial_state) {
  const StoredAutomaton& output = task.quotient.output;
  Progress progress(shard, task, initial_state);
  VerifiedPieces pieces;
  InputColumns columns = read_input_columns(shard, task.quotient, progress, pieces.state_map);
  const OutputLayout layout = check_numbering(shard, output.shape, columns.state_map);
  QuotientReader reader(shard, layout, task, columns.state_map);
  const Context context{shard, task, layout, reader, progress};

  const Totals totals = check_input_rows(context, std::move(columns), pieces.rows);
  const Splits splits = check_lineage(context);
  SubblockTerms terms(context, splits);
  OutputSweeps sweeps(context);
  add_trace_check(context, terms, sweeps);
  add_jump_checks(context, terms, sweeps);
  check_minimality(context, splits, terms, sweeps);
  return {digest_shape(output.shape) + totals.output_digest, totals.state_map_digest,
          totals.reachable_state_count, std::move(pieces)};
}

}  // namespace
}  // namespace verify

VerifiedResult verify_quotient(const Shard& shard, const VerificationTask& task) {
  const Bytes initial_state = verify::Progress::broadcast_initial_state(shard, task);
  VerifiedResult result;
  verify::run_with_failure_propagation(shard, [&](const Shard& checked_shard) {
    result = verify::run_checks(checked_shard, task, initial_state);
  });
  return result;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
