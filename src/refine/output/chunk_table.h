#pragma once

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The inverse of Placement::locate_state, for all ranks.
class ChunkTable {
 public:
  explicit ChunkTable(const Shard& shard) : chunk_bits_(shard.chunk_bits), rank_chunks_(shard.rank_count) {
    const Placement& placement = shard.placement;
    for (std::uint32_t chunk = 0; chunk < placement.get_chunk_count(); ++chunk)
      rank_chunks_[placement.locate_state(placement.get_first_state(chunk)).rank].push_back(chunk);
  }

  /// Returns the numbers of the chunks of `rank`, which ascend.
  std::span<const std::uint32_t> get_chunks(Rank rank) const { return rank_chunks_[rank]; }

  StateId get_state(Rank rank, LocalIndex index) const {
    return StateId{rank_chunks_[rank][index >> chunk_bits_]} << chunk_bits_ |
           (index & ((1U << chunk_bits_) - 1));
  }

 private:
  unsigned chunk_bits_;
  std::vector<Buffer<std::uint32_t>> rank_chunks_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
