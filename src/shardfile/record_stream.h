// The valid records of shard files, in bounded memory.
#pragma once

#include <functional>

#include "shardfile/shard_file.h"

namespace dfamin {

/// Consecutive records of one file, of one kind.
struct RecordBlock {
  const ShardFile& shard;
  std::span<const MatchRecord> matches;
  std::span<const TransitionRecord> transitions;
};

using BlockVisitor = std::function<void(const RecordBlock&)>;

struct ScanOptions {
  unsigned thread_count = 1;
  /// Then only one thread at a time reads each file, as is always the case for a compressed one.
  bool needs_digest = false;
  /// If set, it receives the bytes that the digest covers, those of each file in order.
  std::function<void(ByteSpan)> hash_bytes;
};

/// Passes all records of `shards` to visitors, concurrently and in no particular order. Each thread gets its
/// visitor from `make_visitor`. Returns the sum of the digest shares, or 0 without `needs_digest`. Throws
/// InvalidInputError for a wrong size or symbol, possibly after the last block.
std::uint64_t scan_records(std::span<const ShardFile> shards, const ScanOptions& options,
                           const std::function<BlockVisitor()>& make_visitor);

}  // namespace dfamin
