// The first pass over shard files.
#pragma once

#include <functional>

#include "shardfile/shard_file.h"

namespace dfamin {

struct CollectedIds {
  Buffer<UserId> ids;        ///< `start_id` and all IDs of the records, distinct and ascending.
  std::uint64_t digest = 0;  ///< The sum of the digest shares.
};

/// Takes up to 29 bytes for each distinct ID. Calls `check_id_count` concurrently with the number of those
/// found so far, and finally with that of all; its exception ends the pass.
CollectedIds collect_ids(std::span<const ShardFile> shards, unsigned thread_count,
                         const std::function<void(std::uint64_t)>& check_id_count);

}  // namespace dfamin
