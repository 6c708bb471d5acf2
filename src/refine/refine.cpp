#include "refine/refine.h"

#include "refine/output/output_rows.h"
#include "refine/output/state_map.h"
#include "refine/reachability/reachability.h"
#include "refine/rounds/rounds.h"
#include "shard/shard_io.h"

namespace dfamin {

void compute_quotient(const Shard& shard, Checkpoint& checkpoint, const RefineOptions& options,
                      ProgressSink& sink, ShardCache& cache) {
  if (checkpoint.progress.phase >= Phase::kVerification) return;
  const RefineContext context{shard, options, cache.input, checkpoint, sink};
  context.report_phase(Phase::kLoad);
  cache.input.load_chunks(shard, checkpoint.input.rows);

  Buffer<StateId> state_map;
  if (checkpoint.progress.phase < Phase::kOutput) {
    const Partition partition = run_rounds(context, find_reachable_states(context), cache.indexes);
    cache.indexes.clear();
    context.report_phase(Phase::kOutput);
    state_map = write_state_map(context, partition);
  } else {
    context.report_phase(Phase::kOutput);
    state_map = read_column<StateId>(shard, checkpoint.quotient.state_map);
  }
  write_output_rows(context, state_map);
  cache = {};
}

}  // namespace dfamin
