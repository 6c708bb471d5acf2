// What a job of shard files needs, as far as that is known before its grouping.
#pragma once

#include "engine/resources.h"
#include "shardfile/shard_file.h"

namespace dfamin {

/// What the segments of shard files reveal.
struct ShardStatistics {
  ShardShape shape;
  std::uint64_t record_count = 0;
  std::uint64_t entry_count = 0;  ///< Of the pieces of transitions.
  std::uint64_t input_bytes = 0;
  double id_count = 0;  ///< An estimate.
};

/// Returns a guess of the rows that the grouping will store.
InputStatistics estimate_grouped_input(const ShardStatistics& shards);

/// As estimate_resources. If `record_bytes` is not 0, it also covers a grouping that makes `input` of stored
/// records of that size.
ResourceEstimate estimate_job_resources(const InputStatistics& input, std::uint64_t record_bytes);

}  // namespace dfamin
