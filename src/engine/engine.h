// The whole computation of one rank: renumbering, refinement and verification. Clusters and `dfamin minimize`
// run it.
#pragma once

#include <memory>

#include "checkpoint/progress_sink.h"
#include "refine/options.h"
#include "shard/shard.h"

namespace dfamin {

/// What a rank keeps across the epochs of one attempt: its input pieces and edge index. With it, a survivor
/// loads only the chunks that it takes over. Used by one rank at a time, under any placement.
struct ShardCache;
std::shared_ptr<ShardCache> create_shard_cache();

/// Collective. `shard` has the shape of the user's input. Continues from `checkpoint`; a new job has a
/// checkpoint with only `input` and `input_checksum`. Returns the checkpoint of Phase::kDone, which is not
/// passed to `sink`: the caller records completion. `checkpoint` and the result are used on rank 0 only.
/// Throws VerificationError on every rank, or the errors of the communicator and the store on some.
Checkpoint run_engine(const Shard& shard, Checkpoint checkpoint, RefineOptions options, ProgressSink& sink,
                      ShardCache& cache);

/// Returns the segments of the datasets of `checkpoint` and of its saved verification: all but those of its
/// log.
std::vector<SegmentRef> list_data_segments(const Checkpoint& checkpoint);

}  // namespace dfamin
