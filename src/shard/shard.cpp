#include "shard/shard.h"

#include <algorithm>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Shard::Shard(const RankEnvironment& environment)
    : RankEnvironment(environment),
      shape(IdShape::narrow_shape(placement.get_shape())),
      rank(communicator.get_rank()),
      rank_count(communicator.get_rank_count()),
      chunk_bits(placement.get_chunk_bits()) {
  // In shared memory, a state is also a 32-bit index of an array.
  if (!has_32_bit_states(shape.state_count)) profile.shares_memory = false;
  for (std::uint32_t chunk = 0; chunk < placement.get_chunk_count(); ++chunk) {
    const StateId first_state = to_id(placement.get_first_state(chunk));
    if (placement.locate_state(first_state).rank != rank) continue;
    const LocalCount state_count =
        narrow_cast(std::min(StateCount{1} << chunk_bits, shape.state_count - first_state));
    chunks.push_back({first_state, state_count, LocalIndex(local_state_count)});
    local_state_count += state_count;
  }
}

Shard::Shard(const Shard& base, Communicator& communicator, SegmentStore& store, const Placement& placement)
    : Shard(
          {communicator, store, placement, base.profile, base.memory, base.report_step, base.report_theft}) {
  rank_speeds = base.rank_speeds;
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
