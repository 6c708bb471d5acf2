#include "shard/shard.h"

#include <algorithm>

namespace dfamin {

Shard::Shard(Communicator& communicator, SegmentStore& store, const Placement& placement,
             const ExecutionProfile& profile)
    : communicator(communicator),
      store(store),
      placement(placement),
      profile(profile),
      shape(placement.get_shape()),
      rank(communicator.get_rank()),
      rank_count(communicator.get_rank_count()),
      chunk_bits(placement.get_chunk_bits()) {
  for (std::uint32_t chunk = 0; chunk < placement.get_chunk_count(); ++chunk) {
    const StateId first_state = chunk << chunk_bits;
    if (placement.locate_state(first_state).rank != rank) continue;
    const StateId state_count = std::min(StateId{1} << chunk_bits, shape.state_count - first_state);
    chunks.push_back({first_state, state_count, LocalIndex(local_state_count)});
    local_state_count += state_count;
  }
}

Shard::Shard(const Shard& base, Communicator& communicator, SegmentStore& store, const Placement& placement)
    : Shard(communicator, store, placement, base.profile) {
  memory = base.memory;
  rank_speeds = base.rank_speeds;
  report_step = base.report_step;
  report_theft = base.report_theft;
}

std::vector<std::span<const Chunk>> plan_balanced_batches(const Shard& shard, std::size_t chunks_per_batch) {
  chunks_per_batch = std::max<std::size_t>(chunks_per_batch, 1);
  std::vector<std::span<const Chunk>> batches;
  std::span<const Chunk> remaining = shard.chunks;
  while (batches.size() * chunks_per_batch < shard.placement.get_max_owned_count()) {
    batches.push_back(remaining.first(std::min(chunks_per_batch, remaining.size())));
    remaining = remaining.subspan(batches.back().size());
  }
  return batches;
}

}  // namespace dfamin
