// Sets of states, as the ranges of parts in ascending order.
#pragma once

#include "api/upload_types.h"

namespace dfamin {

/// Appends `range` to `runs`, or extends the last run if `range` continues it. Ignores an empty `range`.
void append_to_runs(std::vector<PartRange>& runs, const PartRange& range);

/// Throws InvalidInputError if `part_count` exceeds kMaxPartCount.
void validate_part_count(std::string_view job_name, std::uint64_t part_count);

/// Returns the argument of validate_shards for a `range` of make_shard_range. Messages name it by
/// `adjective`.
ShardFile describe_shard(const PartRange& range, std::string_view adjective);

}  // namespace dfamin
