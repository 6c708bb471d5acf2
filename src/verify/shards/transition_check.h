// Checks a grouping's verdict that a transition has a conflict or is missing. Uses nothing of grouping/.
#pragma once

#include <optional>

#include "shard/rank_environment.h"
#include "shardfile/stored_mapping.h"

namespace dfamin {

/// Collective. Scans all records, and returns why the transition of `source_id` on `symbol` makes them no
/// automaton, or nothing if it does not. `shards.segments` and `shards.checksum` are used on rank 0 only.
/// Throws VerificationError on every rank if the records lack that checksum.
std::optional<std::string> find_transition_fault(const RankEnvironment& environment,
                                                 const StoredShards& shards, UserId source_id,
                                                 std::uint32_t symbol, std::uint64_t batch_bytes);

}  // namespace dfamin
