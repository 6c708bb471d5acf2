#pragma once

#include "refine/closure/regions.h"
#include "refine/rounds/round_log.h"
#include "refine/split/block_table.h"
#include "refine/sweep_split/key_pages.h"
#include "refine/sweep_split/sweep_hash.h"
#include "refine/sweep_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// One rank's share of the partition during sweep rounds: its SweepStates, and the size of each block that it
/// owns.
class SweepPartition {
 public:
  /// Collective. Leaves the child indexes of the ghosts at 0. `regions` outlives this object.
  SweepPartition(const RefineContext& context, const Regions& regions, Slot slot_count, Partition partition);

  SweepStates& get_states() { return states_; }
  BlockTable& get_block_table() { return block_table_; }

  /// Adds a key to `keys` for each state of `chunk` that can split and for which `get_sum(index)` is not 0.
  void add_keys(const Chunk& chunk, auto get_sum, const SweepHash& hash, KeyPages& keys) const {
    std::array<std::uint32_t, KeyTable::kMaxBatchSize> indexes;
    std::array<std::uint64_t, KeyTable::kMaxBatchSize> sums;
    const std::uint8_t* flags = states_.flags.data();
    const std::size_t end = std::size_t{chunk.first_index} + chunk.state_count;
    for (std::size_t first = chunk.first_index; first < end; first += indexes.size()) {
      std::size_t count = 0;
      for (std::size_t index = first; index < std::min(first + indexes.size(), end); ++index) {
        const std::uint64_t sum = get_sum(index);
        indexes[count] = get_low_bits(index);
        sums[count] = sum;
        count +=
            static_cast<std::size_t>(sum != 0) & static_cast<std::size_t>((flags[index] & kIsAlone) == 0);
      }
      if (count != 0) add_touched_states(chunk, {indexes.data(), count}, sums.data(), hash, keys);
    }
  }

  /// If memory is short, moves the parent blocks to a scratch file. They are absent until apply_split.
  void store_parent_blocks();

  /// Applies and logs the assignments of `keys`. Returns the number of states that they renumbered. Requires
  /// store_parent_blocks.
  LocalCount apply_split(KeyPages& keys, RoundLog& log);

  /// Leaves this object without states.
  Partition take_partition();

 private:
  void add_touched_states(const Chunk& chunk, std::span<const std::uint32_t> indexes,
                          const std::uint64_t* sums, const SweepHash& hash, KeyPages& keys) const;

  const Shard& shard_;
  std::span<const Radius> radii_;
  std::span<const std::uint8_t> weight_exponents_;
  unsigned weight_shift_;
  BlockTable block_table_;
  SweepStates states_;
  SpillStore parent_store_;
  StoredBuffer<BlockId> stored_parents_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
