// A generated automaton as the shard files of a distributed compiler (docs/generators.md).
#pragma once

#include "automaton/part.h"
#include "generate/generator.h"
#include "shardfile/shard_file.h"

namespace dfamin {

struct WrittenShard {
  ShardHeader header;
  std::uint64_t digest_share = 0;
};

/// Writes the file of the worker that owns the states of `part`: their matches, and the transitions that
/// enter them. That takes all rows of the automaton. Throws InvalidInputError.
WrittenShard write_generated_shard(const std::string& path, const Generator& generator, PartSelector part,
                                   unsigned thread_count);

}  // namespace dfamin
