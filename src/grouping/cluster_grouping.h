// Makes ordinary rows of the stored records of shard files, on a job's ranks (docs/design/shard-grouping.md).
#pragma once

#include "automaton/input_segment.h"
#include "engine/resources.h"
#include "grouping/transition_error.h"
#include "shard/rank_environment.h"
#include "shardfile/stored_mapping.h"

namespace dfamin {

/// Is not verified: see verify/shards/shard_check.h.
struct GroupedInput {
  StoredInput rows;
  StoredMapping mapping;
  InputStatistics statistics;
};

/// Collective. `shards.segments`, and the datasets and statistics of the result, are meaningful on rank 0
/// only. The placement may have any shape. A rank uses about `batch_bytes` for a batch. Throws
/// TransitionError on every rank for a conflict or a forbidden missing transition, and InvalidInputError for
/// too many IDs or rule sets.
GroupedInput group_stored_shards(const RankEnvironment& environment, const StoredShards& shards,
                                 std::uint64_t batch_bytes);

}  // namespace dfamin
