// The values of a jump, as automaton/certificate.h defines them. Equivalent states have equal values, so
// adding them to the fingerprints of a round never separates equivalent states.
#pragma once

#include "refine/context.h"
#include "refine/jumps/predecessors.h"
#include "refine/partition.h"

namespace dfamin {

/// The blocks within which a jump follows paths. A function of the partition, so all members of a block
/// agree.
struct JumpScope {
  static constexpr std::uint32_t kInactive = std::numeric_limits<std::uint32_t>::max();

  bool is_active(LocalIndex index) const { return active_indexes[index] != kInactive; }

  const Partition& partition;
  Predecessors predecessors;
  BlockId first_recent_block;     ///< The blocks from this one on split off recently. None is active.
  BlockId first_witnessed_block;  ///< The recent blocks from this one on decide the witness symbols.
  BlockId first_newest_block;     ///< The blocks from this one on were born in the last round.
  std::size_t active_block_count;
  Buffer<std::uint32_t> active_indexes;  ///< By local index: the block's index among the active ones.
};

struct JumpValues {
  Buffer<JumpRecord> records;  ///< By local index.
  std::uint32_t cutoff = kInfiniteLength;
};

/// Collective. The distance to the newest blocks, and the lowest such block at that distance.
JumpValues compute_distances(const RefineContext& context, const JumpScope& scope);

/// Collective. The mean number of distinct targets in the newest blocks, over the active states that have
/// one.
std::uint64_t count_newest_targets(const Shard& shard, const JumpScope& scope);

/// Collective. The length and hash of the path that follows each active block's witness symbol: the lowest
/// symbol on which one of its members enters a recent block. Returns no records if no such path of
/// `min_length` states ends in a newest block.
JumpValues compute_witness_paths(const RefineContext& context, const JumpScope& scope,
                                 std::uint32_t min_length);

}  // namespace dfamin
