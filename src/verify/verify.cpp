#include "verify/verify.h"

#include "automaton/digest.h"
#include "shard/shard_io.h"
#include "verify/caching_store.h"
#include "verify/equivalence.h"
#include "verify/failure_propagation.h"
#include "verify/minimality.h"
#include "verify/state_array.h"
#include "verify/verified_pieces.h"

namespace dfamin {
namespace {

/// Every sweep reads the output rows. This holds the compressed rows of a typical compiled automaton.
constexpr std::size_t kOutputCacheBytesPerState = 32;

VerifiedResult run_checks(const Shard& shard, const VerificationTask& task) {
  const StoredAutomaton& output = task.quotient.output;
  verify::Progress progress(shard, task);
  Buffer<StateId> state_map = read_column<StateId>(shard, task.quotient.state_map);
  const verify::Numbering numbering(shard, output.shape, state_map);
  verify::CachingStore output_store(shard.store, kOutputCacheBytesPerState * shard.local_state_count);
  const verify::Context context{shard,
                                task,
                                numbering,
                                numbering.locate_pieces(shard, output.rows),
                                output_store,
                                progress,
                                verify::can_share_arrays(shard)};

  verify::check_equivalence(context, state_map);
  const verify::Totals totals = progress.reduce_totals();
  if (totals.input_checksum != task.input_checksum) {
    verify::fail_check("the stored input has checksum {:016x}, expected {:016x}", totals.input_checksum,
                       task.input_checksum);
  }
  if (task.verified_pieces != nullptr) {
    *task.verified_pieces = {verify::list_output_pieces(context, totals.output_digest),
                             verify::list_state_map_pieces(context, state_map)};
  }
  const auto reachable_state_count = all_reduce_value<StateId>(
      shard.communicator, state_map.size() - std::ranges::count(state_map, kNoState));
  state_map = {};
  verify::check_minimality(context);
  return {digest_shape(output.shape) + totals.output_digest, reachable_state_count};
}

}  // namespace

VerifiedResult verify_quotient(const Shard& shard, const VerificationTask& task) {
  VerifiedResult result;
  verify::run_with_failure_propagation(
      shard, [&](const Shard& checked_shard) { result = run_checks(checked_shard, task); });
  return result;
}

}  // namespace dfamin
