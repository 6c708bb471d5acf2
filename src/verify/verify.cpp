// The order of the checks. Each file of checks/ states one property, and kernels/ has the fast code.
#include "verify/verify.h"

#include "automaton/digest.h"
#include "verify/checks/equivalence.h"
#include "verify/checks/input.h"
#include "verify/checks/lineage.h"
#include "verify/checks/minimality.h"
#include "verify/checks/numbering.h"
#include "verify/checks/reachability.h"
#include "verify/checks/traces.h"

namespace dfamin {
namespace verify {
namespace {

/// Returns the output state of each local state, and lists the pieces that it read.
Buffer<StateId> read_state_map(const Shard& shard, const Dataset& dataset, Buffer<VerifiedPiece>& verified) {
  std::vector<LocalPiece> pieces = match_input_pieces(shard, locate_owned_pieces(shard, dataset));
  PieceReader reader(shard, pieces);
  Buffer<StateId> state_map;
  state_map.reserve(shard.local_state_count);
  for (const LocalPiece& piece : pieces) {
    const Buffer<StateId> records = reader.read_records<StateId>();
    verified.push_back({piece.location, digest_state_map(piece.location.first_state, records)});
    state_map.append(records);
  }
  return state_map;
}

/// The properties of the input rows share one sweep, and one lookup of their targets.
void check_input_rows(const Context& context, std::span<const StateId> state_map, OutputReader& output) {
  Progress& progress = context.progress;
  const Shard& shard = context.shard;
  const VerificationTask& task = context.task;
  std::vector<LocalPiece> pieces =
      task.take_loaded_input ? adopt_input_pieces(shard, task.take_loaded_input())
                             : match_input_pieces(shard, locate_owned_pieces(shard, task.input.rows));
  ReachabilityCheck reachability(context, state_map);
  EquivalenceCheck equivalence(context, state_map, output);
  const auto check_batch = [&](const RowBatch& batch) {
    const std::span<const StateId> mapped_targets = reachability.visit_targets(batch);
    for (const RowPiece& piece : batch.pieces) {
      add_input_checksum(context, piece);
      equivalence.check_piece(piece, piece.select_patches(mapped_targets));
    }
  };
  const auto finish_range = [&](StateId end_state) {
    equivalence.finish_range(end_state);
    // Not earlier, because the first range waits for its output rows.
    context.reader.start_reads();
    const bool is_last = end_state == kNoState;
    if (is_last) reachability.check_all_proved();
    // The last save stores no column, and spares a resumed run the whole setup of this sweep.
    if (!progress.is_save_due(is_last ? 0.1 : 1)) return;
    progress.unproved_states = is_last ? Dataset() : reachability.write_unproved_states();
    progress.save_position(kInputSweep, end_state);
  };
  sweep_rows(context, {kInputSweep, std::move(pieces), shard.shape, check_batch, finish_range,
                       [&](const RowPiece& piece) { return equivalence.estimate_bytes(piece); }});
}

VerifiedResult run_checks(const Shard& shard, const VerificationTask& task) {
  const StoredAutomaton& output = task.quotient.output;
  Progress progress(shard, task);
  VerifiedResult result;
  Buffer<StateId> state_map = read_state_map(shard, task.quotient.state_map, result.pieces.state_map);
  const OutputLayout layout = check_numbering(shard, output.shape, state_map);
  QuotientReader reader(shard, layout, task.quotient, state_map);
  const Context context{shard, task, layout, reader, reader.get_output_pieces(), progress};

  OutputReader output_reader(context);
  if (progress.get_resume_state(kInputSweep) != kNoState) check_input_rows(context, state_map, output_reader);
  check_input_checksum(context);
  result.pieces.rows = output_reader.take_verified_pieces();
  std::array<std::uint64_t, 3> sums{0, state_map.size() - std::ranges::count(state_map, kNoState)};
  for (const VerifiedPiece& piece : result.pieces.rows) sums[0] += piece.digest;
  for (const VerifiedPiece& piece : result.pieces.state_map) sums[2] += piece.digest;
  sums = sum_over_ranks(shard.communicator, sums);
  result.digest = digest_shape(output.shape) + sums[0];
  result.reachable_state_count = sums[1];
  result.state_map_digest = sums[2];
  state_map = {};

  const Buffer<std::uint64_t> trace_hashes = check_traces(context);
  const Splits splits = check_lineage(context);
  const Buffer<JumpTerms> jump_terms = check_jumps(context, splits);
  check_minimality(context, splits, trace_hashes, jump_terms);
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
