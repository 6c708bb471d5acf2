#pragma once

#include "base/sort.h"
#include "refine/certificate/block_records.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A block, and the index of a local state that refers to it.
using BlockKey = SortKey<BlockId, LocalIndex>;

/// Returns those of the ascending `keys` whose blocks are in `blocks`.
inline std::span<const BlockKey> select_keys(std::span<const BlockKey> keys, BlockRange blocks) {
  const auto find_block = [&](StateId block) {
    return std::ranges::partition_point(keys, [&](BlockKey key) { return key.get_high() < block; });
  };
  return {find_block(blocks.first), find_block(blocks.end)};
}

/// Calls `visit(key)` for the first of the ascending `keys` with each block. Repetitions cause no
/// mispredicted branches.
void for_each_block(std::span<const BlockKey> keys, auto visit) {
  std::array<BlockKey, 256> first_keys;
  for (BlockId previous = kNoBlock; !keys.empty();) {
    const std::span<const BlockKey> batch = keys.first(std::min(keys.size(), first_keys.size()));
    BlockKey* end = first_keys.data();
    for (const BlockKey key : batch) {
      *end = key;
      end += static_cast<std::size_t>(std::exchange(previous, key.get_high()) != key.get_high());
    }
    std::for_each(first_keys.data(), end, std::ref(visit));
    keys = keys.subspan(batch.size());
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
