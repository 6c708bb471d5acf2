#include "refine/index/row_sample.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

bool has_shared_targets(const RefineContext& context) {
  constexpr std::uint32_t kSampledChunkCount = 8;
  // A whole chunk of a rule set has 1 to 6 targets per row, and a few hundred of its rows up to 22.
  constexpr std::int64_t kMaxTargetsPerRow = 12;
  constexpr StateCount kMinRowsPerChunk = 256;
  constexpr StateCount kStatesPerSampledRow = 512;
  const Shard& shard = context.shard;
  const std::uint32_t stride = shard.placement.get_chunk_count() / kSampledChunkCount + 1;
  std::int64_t surplus = 0;
  for (const Chunk& chunk : shard.chunks) {
    if ((chunk.first_state >> shard.chunk_bits) % stride != stride / 2) continue;
    const StateCount row_count = std::min<StateCount>(
        chunk.state_count, std::max(shard.shape.state_count / kStatesPerSampledRow, kMinRowsPerChunk));
    Buffer<StateId> targets(
        std::span(context.input.unpack_chunk(chunk).targets).first(row_count * shard.shape.symbol_count));
    sort_distinct_keys(targets);
    surplus += std::ssize(targets) - kMaxTargetsPerRow * static_cast<std::int64_t>(row_count);
  }
  return all_reduce_value(shard.communicator, surplus) <= 0;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
