// A generated automaton as the shard files of a distributed compiler (docs/reference/generators.md).
#pragma once

#include "automaton/part.h"
#include "generate/generator.h"
#include "shardfile/shard_file.h"

namespace dfamin {

/// Which end of a transition a worker owns if its file has the record.
enum class ShardLayout : std::uint8_t { kByTarget, kBySource };

struct WrittenShard {
  ShardHeader header;
  std::uint64_t digest_share = 0;
};

/// Writes the file of the worker that owns the states of `part`: their matches and their transitions.
/// ShardLayout::kByTarget takes all rows of the automaton. Throws InvalidInputError.
WrittenShard write_generated_shard(const std::string& path, const Generator& generator, PartSelector part,
                                   ShardLayout layout, unsigned thread_count);

}  // namespace dfamin
