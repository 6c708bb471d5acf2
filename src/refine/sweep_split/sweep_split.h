// The steps "split" and "number" of a sweep round, in up to four exchanges:
//
//   1. The keys go to their receivers (key_pages.h), which merge them into subblocks (subblock_finder.h).
//   2. The receivers ask for numbers (block_numbers.h), and send the owners their tallies (heavy_tallies.h).
//   3. Both are answered.
//   4. Each key gets its assignment, and the owner of each new block its size.
//
// If there are few new blocks, exchange 2 also has them (announced_blocks.h) and the assignments, and is the
// last. If there are no keys, exchange 1 is the last.
//
// If the keys exceed one exchange, steps 1 and 4 repeat for each *batch* of slices, and what lies between
// them can spill.
#pragma once

#include "refine/rounds/round_log.h"
#include "refine/split/block_table.h"
#include "refine/sweep_split/key_pages.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Of all ranks. Functions of the input alone.
struct SweepTotals {
  StateCount touched_count = 0;
  StateCount new_block_count = 0;
  StateCount renumbered_size = 0;  ///< The weighted size of the new blocks.
};

/// Collective. Gives the finished `keys` their assignments, with new blocks from `next_block` on, and updates
/// `block_table`, which has no holders. The first and the last exchange, and maybe another, carry a piggyback
/// of `log`.
SweepTotals split_sweep_keys(const Shard& shard, const RefineOptions& options, KeyPages& keys,
                             BlockTable& block_table, SpillStore& store, BlockId next_block, RoundLog& log);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
