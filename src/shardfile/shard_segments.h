// Segments of shard records: what a client makes of a shard file, and what a node checks before storing it.
// The `first_state` of a piece is its index in the file, and its `row_count` is 1.
#pragma once

#include <functional>

#include "automaton/dataset.h"
#include "automaton/row_hash.h"
#include "shardfile/id_sketch.h"

namespace dfamin {

struct ShardSegment {
  StateRange pieces;
  std::uint64_t record_count = 0;  ///< Of the file, with the duplicates that the pieces omit.
  Bytes content;
};

struct ShardSums {
  std::uint64_t digest_share = 0;
  RowHash hash;                ///< The KeyedHash of the uncompressed file.
  std::uint64_t checksum = 0;  ///< The record checksum of all segments, from the records of the file.
  IdSketch ids;
};

/// Validates `shard` in bounded memory, and passes at least one segment to `consume`. The segments do not
/// depend on `thread_count`. Without `consume` it sets only `digest_share` and `hash`. Throws
/// InvalidInputError, possibly after the last segment.
ShardSums read_shard_segments(const ShardFile& shard, const RowHashKey& key, unsigned thread_count,
                              const std::function<void(ShardSegment)>& consume);

struct ValidShardSegment {
  StateRange pieces;
  std::uint64_t record_count = 0;
  std::uint64_t entry_count = 0;
  std::uint64_t checksum = 0;
};

/// Throws CorruptDataError or UnsupportedVersionError.
ValidShardSegment validate_shard_segment(ByteSpan content, std::uint32_t symbol_count);

}  // namespace dfamin
