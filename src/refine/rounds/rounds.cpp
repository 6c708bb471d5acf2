#include "refine/rounds/rounds.h"

#include "refine/rounds/index_rounds.h"
#include "refine/rounds/sweep_rounds.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Collective. Returns the partition after the rounds of the checkpoint.
Partition restore_partition(const RoundSequence& rounds, const Bitmap& is_reachable) {
  const RefineContext& context = rounds.context;
  const SizeClass root_class =
      rounds.reachable_count < context.options.heavy_block_size ? SizeClass::kLight : SizeClass::kHeavy;
  Partition partition(context.shard.local_state_count);
  for (LocalIndex index{}; index < partition.size(); ++index) {
    partition[index] =
        is_reachable.test_bit(index) ? StateBlock{kRootBlock, kNoBlock, root_class} : StateBlock{};
  }
  if (context.checkpoint.progress.round > 0) replay_log(context, partition, rounds.recorder);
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

Partition run_rounds(const RefineContext& context, const Bitmap& is_reachable, SweepStructures& structures,
                     std::vector<EdgeIndex>& indexes, CertificateRecorder& recorder) {
  context.report_phase(Phase::kIndex);
  RoundSequence rounds{context, recorder, count_reachable_states(context.shard, is_reachable)};
  const auto restore = [&] { return restore_partition(rounds, is_reachable); };
  if (rounds.is_stable()) return restore();
  if (!structures.allows_sweep_round()) return run_index_rounds(rounds, restore, indexes);

  indexes.clear();
  Partition partition = run_sweep_rounds(rounds, structures, restore);
  structures.release_memory();
  if (rounds.is_stable()) return partition;
  return run_index_rounds(
      rounds, [&] { return std::move(partition); }, indexes);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
