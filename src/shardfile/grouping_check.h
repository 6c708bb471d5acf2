#pragma once

#include "shardfile/grouping.h"
#include "shardfile/id_index.h"

namespace dfamin {

/// Reads the records again, and throws CorruptDataError unless `grouped` is exactly the automaton, the IDs
/// and the label table that they stand for. Trusts neither `grouped` nor `hints`: each index from it is
/// confirmed by a comparison with the ID of the record.
void check_grouping(std::span<const ShardFile> shards, const GroupedShards& grouped, const IdIndex& hints,
                    unsigned thread_count);

}  // namespace dfamin
