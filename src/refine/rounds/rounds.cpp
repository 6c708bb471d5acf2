#include "refine/rounds/rounds.h"

#include "refine/index/row_sample.h"
#include "refine/rounds/index_rounds.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Collective. Returns the partition after the rounds of the checkpoint.
Partition restore_partition(const RefineContext& context, const Bitmap& is_reachable,
                            StateCount reachable_count) {
  const SizeClass root_class =
      reachable_count < context.options.heavy_block_size ? SizeClass::kLight : SizeClass::kHeavy;
  Partition partition(context.shard.local_state_count);
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const StateId state = context.shard.get_state(index);
    partition[index] = is_reachable.test_bit(index) ? StateBlock{state, kRootBlock, kNoBlock, root_class}
                                                    : StateBlock{state};
  }
  if (context.checkpoint.progress.round > 0) replay_log(context, partition);
  return partition;
}

/// Collective.
StateId count_reachable_states(const Shard& shard, const Bitmap& is_reachable) {
  StateCount count = 0;
  for (LocalIndex index{}; index < shard.local_state_count; ++index)
    count += is_reachable.test_bit(index) ? 1 : 0;
  return all_reduce_value(shard.communicator, count);
}

}  // namespace

Partition run_rounds(const RefineContext& context, const Bitmap& is_reachable,
                     std::vector<EdgeIndex>& indexes) {
  context.report_phase(Phase::kIndex);
  RoundSequence rounds{context, count_reachable_states(context.shard, is_reachable)};
  const auto get_partition = [&] { return restore_partition(context, is_reachable, rounds.reachable_count); };
  if (rounds.is_stable()) return get_partition();
  return run_index_rounds(rounds, get_partition, indexes, has_shared_targets(context));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
