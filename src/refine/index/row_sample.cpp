#include "refine/index/row_sample.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Collective. Whether the targets of sampled rows lie in at most `max_ranges_per_row` aligned ranges of
/// 2^`range_bits` states for each row.
bool has_few_target_ranges(const RefineContext& context, unsigned range_bits,
                           std::int64_t max_ranges_per_row) {
  constexpr std::uint32_t kSampledChunkCount = 8;
  constexpr StateCount kMinRowsPerChunk = 256;
  constexpr StateCount kStatesPerSampledRow = 512;
  const Shard& shard = context.shard;
  const std::uint32_t stride = shard.placement.get_chunk_count() / kSampledChunkCount + 1;
  std::int64_t surplus = 0;
  for (const Chunk& chunk : shard.chunks) {
    if ((chunk.first_state >> shard.chunk_bits) % stride != stride / 2) continue;
    const StateCount row_count = std::min<StateCount>(
        chunk.state_count, std::max(shard.shape.state_count / kStatesPerSampledRow, kMinRowsPerChunk));
    Buffer<StateId> ranges(
        std::span(context.input.unpack_chunk(chunk).targets).first(row_count * shard.shape.symbol_count));
    for (StateId& range : ranges) range >>= range_bits;
    sort_distinct_keys(ranges);
    surplus += std::ssize(ranges) - max_ranges_per_row * static_cast<std::int64_t>(row_count);
  }
  return all_reduce_value(shard.communicator, surplus) <= 0;
}

}  // namespace

bool has_shared_targets(const RefineContext& context) {
  // A whole chunk of a rule set has 1 to 6 targets per row, and a few hundred of its rows up to 22.
  constexpr std::int64_t kMaxTargetsPerRow = 12;
  return has_few_target_ranges(context, 0, kMaxTargetsPerRow);
}

bool has_clustered_targets(const RefineContext& context) {
  // Rule sets have 0.06 to 0.7 such ranges per row, and shuffled chains 1.4. See journal/sweep-rounds.md.
  constexpr unsigned kCacheLineStateBits = 4;
  return has_few_target_ranges(context, kCacheLineStateBits, 1);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
