#include "refine/refine.h"

#include "refine/output/output_rows.h"
#include "refine/reachability/reachability.h"
#include "refine/rounds/rounds.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

StateMap find_state_map(const RefineContext& context, ShardCache& cache) {
  if (context.checkpoint.progress.phase == Phase::kOutput) {
    context.report_phase(Phase::kOutput);
    return StateMap(context);
  }
  CertificateRecorder recorder(context);
  SweepStructures structures(context);
  Partition partition =
      run_rounds(context, find_reachable_states(context, structures), structures, cache.indexes, recorder);
  structures.release_memory();
  cache.indexes.clear();
  context.report_phase(Phase::kOutput);
  context.shard.report_step({"numbering the result"});
  return {context, std::move(partition), recorder.take_records()};
}

}  // namespace

void compute_quotient(const Shard& shard, SegmentStore& certificate_store, Checkpoint& checkpoint,
                      const RefineOptions& options, ProgressSink& sink, ShardCache& cache) {
  if (checkpoint.progress.phase >= Phase::kVerification) return;
  const RefineContext context{shard, options, cache.input, checkpoint, sink, certificate_store};
  context.report_phase(Phase::kLoad);
  if (!cache.is_input_loaded) cache.input.load_chunks(shard, checkpoint.input.rows);

  write_output_rows(context, find_state_map(context, cache));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
