// Builds the automaton that shard files stand for, in the memory of one machine (docs/reference/shards.md).
#pragma once

#include "shardfile/shard_file.h"

namespace dfamin {

/// What relates an automaton to the shard files that it came from.
struct ShardMapping {
  ShardShape shape;
  Buffer<UserId> state_ids;  ///< Of each state but an added dead state, which is the last. They ascend.
  LabelTable label_table;
  std::uint64_t digest = 0;  ///< The sum of the digest shares.
};

struct GroupedShards {
  Automaton32 automaton;
  ShardMapping mapping;
};

struct GroupingOptions {
  unsigned thread_count = 1;
  std::uint64_t memory_limit_bytes = UINT64_MAX;
};

/// Reads the records twice to build the automaton, and once more for check_grouping. Throws
/// InvalidInputError, or OutOfMemoryError as soon as the headers or the IDs read so far exceed the limit.
GroupedShards group_shards(std::span<const ShardFile> shards, const GroupingOptions& options);

}  // namespace dfamin
