// The order of the checks. Each file of checks/ states one property, and kernels/ has the fast code.
#include "verify/verify.h"

#include "automaton/digest.h"
#include "verify/checks/equivalence.h"
#include "verify/checks/input.h"
#include "verify/checks/jumps.h"
#include "verify/checks/lineage.h"
#include "verify/checks/minimality.h"
#include "verify/checks/numbering.h"
#include "verify/checks/reachability.h"
#include "verify/checks/traces.h"
#include "verify/kernels/member_counts.h"

namespace dfamin {
namespace verify {
namespace {

/// Returns the output state of each local state, and lists the pieces that it read.
Buffer<StateId> read_state_map(const Shard& shard, const Dataset& dataset, Buffer<VerifiedPiece>& verified) {
  const std::vector<PieceLocation> pieces = locate_owned_pieces(shard, dataset);
  const std::vector<SharedBytes> contents = read_pieces(shard.store, pieces);
  Buffer<StateId> state_map;
  state_map.reserve(shard.local_state_count);
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    const auto records =
        decode_column_piece(pieces[index], contents[index].bytes, sizeof(StateId)).reinterpret_as<StateId>();
    verified.push_back({pieces[index], digest_state_map(pieces[index].first_state, records)});
    state_map.append(records);
  }
  return state_map;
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

/// The properties of the input rows share one sweep, and one lookup of their targets.
void sweep_input_rows(const Context& context, std::span<const StateId> state_map,
                      EquivalenceCheck& equivalence) {
  Progress& progress = context.progress;
  const Buffer<StateId> member_counts = count_distant_members(context, state_map);
  ReachabilityCheck reachability(context, state_map);
  const auto check_batch = [&](const RowBatch& batch) {
    // Not earlier, because the first batch waits for its output rows.
    context.reader.start_reads();
    reachability.visit_targets(batch, [&](const RowPiece& piece, std::span<const StateId> mapped_targets) {
      add_input_checksum(context, piece);
      equivalence.check_piece(piece, mapped_targets);
    });
  };
  const auto finish_range = [&](StateId end_state) {
    const bool is_last = end_state == kNoState;
    if (is_last) reachability.check_all_proved();
    // The last save stores no column, and spares a resumed run the whole setup of this sweep.
    if (!progress.is_save_due(is_last ? 0.1 : 1)) return;
    progress.unproved_states = is_last ? Dataset() : reachability.write_unproved_states();
    progress.save_position(kInputSweep, end_state);
  };
  sweep_rows(context, {kInputSweep, make_input_tasks(context, state_map, reachability, member_counts),
                       check_batch, finish_range});
}

/// Collective. Returns the digests of the output pieces that this rank has read.
Buffer<VerifiedPiece> check_input_rows(const Context& context, std::span<const StateId> state_map) {
  Buffer<VerifiedPiece> verified_pieces;
  EquivalenceCheck equivalence(context, verified_pieces);
  const StateId resume_state = context.progress.get_resume_state(kInputSweep);
  if (resume_state != 0)
    visit_output_pieces(context, resume_state,
                        [&](const TaskPiece& piece) { equivalence.expand_output_piece(piece); });
  if (resume_state != kNoState) sweep_input_rows(context, state_map, equivalence);
  const Totals totals = context.progress.reduce_totals();
  check_input_checksum(context, totals.input_checksum);
  EquivalenceCheck::check_distant_members(totals);
  return verified_pieces;
}

VerifiedResult run_checks(const Shard& shard, const VerificationTask& task) {
  const StoredAutomaton& output = task.quotient.output;
  Progress progress(shard, task);
  VerifiedResult result;
  Buffer<StateId> state_map = read_state_map(shard, task.quotient.state_map, result.pieces.state_map);
  const OutputLayout layout = check_numbering(shard, output.shape, state_map);
  QuotientReader reader(shard, layout, task, state_map);
  const Context context{shard, task, layout, reader, progress};

  result.pieces.rows = check_input_rows(context, state_map);
  std::array<std::uint64_t, 3> sums{0, state_map.size() - std::ranges::count(state_map, kNoState)};
  for (const VerifiedPiece& piece : result.pieces.rows) sums[0] += piece.digest;
  for (const VerifiedPiece& piece : result.pieces.state_map) sums[2] += piece.digest;
  sums = sum_over_ranks(shard.communicator, sums);
  result.digest = digest_shape(output.shape) + sums[0];
  result.reachable_state_count = sums[1];
  result.state_map_digest = sums[2];
  state_map = {};

  const Splits splits = check_lineage(context);
  SubblockTerms terms(context, splits);
  check_traces(context, terms);
  check_jumps(context, terms);
  check_minimality(context, splits, terms);
  return result;
}

}  // namespace
}  // namespace verify

VerifiedResult verify_quotient(const Shard& shard, const VerificationTask& task) {
  VerifiedResult result;
  verify::run_with_failure_propagation(
      shard, [&](const Shard& checked_shard) { result = verify::run_checks(checked_shard, task); });
  return result;
}

}  // namespace dfamin
