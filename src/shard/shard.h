#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "collective/collectives.h"
#include "rows/ids.h"
#include "shard/rank_environment.h"
#include "shard/rank_speeds.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// One chunk that a rank owns.
struct Chunk {
  StateId first_state = 0;
  LocalCount state_count = 0;
  LocalIndex first_index{};  ///< Its index in Shard::chunks, times the chunk size.
};

/// One rank's share of a job: the input states that it owns, and its access to other ranks and to storage.
struct Shard : RankEnvironment {
  /// Throws std::overflow_error if the automaton needs wider IDs.
  explicit Shard(const RankEnvironment& environment);
  Shard(Communicator& communicator, SegmentStore& store, const Placement& placement,
        const ExecutionProfile& profile = {})
      : Shard(RankEnvironment{communicator, store, placement, profile}) {}
  /// The share of the rank of `base` in another automaton of the same job.
  Shard(const Shard& base, SegmentStore& store, const Placement& placement)
      : Shard(base, base.communicator, store, placement) {}
  Shard(const Shard& base, Communicator& communicator, SegmentStore& store, const Placement& placement);

  StateId get_state(LocalIndex index) const {
    const Chunk& chunk = chunks[index >> chunk_bits];
    return chunk.first_state + (index - chunk.first_index);
  }

  IdShape shape;
  Rank rank;
  Rank rank_count;
  unsigned chunk_bits;
  std::vector<Chunk> chunks;  ///< Ascending. May be empty.
  LocalCount local_state_count = 0;

  std::shared_ptr<RankSpeeds> rank_speeds = std::make_shared<RankSpeeds>();  ///< For run_piece_tasks.
};

/// Cuts this rank's chunks into batches of `chunks_per_batch`, or 1 if that is 0. Empty batches at the end
/// make their number equal on all ranks.
std::vector<std::span<const Chunk>> plan_balanced_batches(const Shard& shard, std::size_t chunks_per_batch);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
