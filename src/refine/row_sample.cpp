#include "refine/row_sample.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Returns the distinct `targets` of rows of `symbol_count` symbols, in ascending order.
Buffer<StateId> list_distinct_targets(std::span<const StateId> targets, std::size_t symbol_count) {
  Buffer<StateId> distinct;
  for (std::size_t index = 0; index < targets.size(); ++index) {
    if (index < symbol_count || targets[index] != targets[index - symbol_count])
      distinct.push_back(targets[index]);
  }
  sort_distinct_keys(distinct);
  return distinct;
}

}  // namespace

RowSample sample_rows(const Shard& shard, InputRows& input) {
  constexpr std::uint32_t kSampledChunkCount = 8;
  constexpr StateCount kMinRowsPerChunk = 256;
  constexpr StateCount kStatesPerSampledRow = 512;
  constexpr unsigned kCacheLineStateBits = 4;
  RowSample sample;
  if (shard.chunks.empty()) return sample;
  input.for_each_piece(shard.chunks[shard.chunks.size() / 2], [&](StateId, const PackedRows& rows) {
    sample.patch_count += rows.patch_targets.size();
  });
  const std::uint32_t stride = shard.placement.get_chunk_count() / kSampledChunkCount + 1;
  const std::size_t symbol_count = shard.shape.symbol_count;
  for (const Chunk& chunk : shard.chunks) {
    if ((chunk.first_state >> shard.chunk_bits) % stride != stride / 2) continue;
    const StateCount row_count = std::min<StateCount>(
        chunk.state_count, std::max(shard.shape.state_count / kStatesPerSampledRow, kMinRowsPerChunk));
    Buffer<StateId> targets = list_distinct_targets(
        std::span(input.unpack_chunk(chunk).targets).first(row_count * symbol_count), symbol_count);
    sample.row_count += row_count;
    sample.target_count += targets.size();
    for (StateId& target : targets) target >>= kCacheLineStateBits;
    sample.range_count += std::unique(targets.begin(), targets.end()) - targets.begin();
  }
  return sample;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
