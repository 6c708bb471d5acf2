// Proves that stored rows, IDs and labels are exactly what the records of shard files stand for. Uses nothing
// of grouping/, and trusts no mapping. docs/design/shard-grouping.md has the checks, their proof and the
// error bound.
#pragma once

#include "automaton/input_segment.h"
#include "automaton/verified_digests.h"
#include "shard/rank_environment.h"
#include "shardfile/stored_mapping.h"

namespace dfamin {

/// The datasets are meaningful on rank 0 only. All other fields are equal on all ranks.
struct ShardCheckTask {
  StoredShards shards;
  StoredInput rows;
  StoredMapping mapping;
  std::uint64_t batch_bytes = 0;
};

/// Collective. Returns the digests of the IDs and the label table that it has accepted. Throws
/// VerificationError on every rank if any check fails. The placement has the shape of the rows.
template <IdWidth>
TableDigests verify_shard_rows(const RankEnvironment& environment, const ShardCheckTask& task);
template <>
TableDigests verify_shard_rows<IdWidth::k32>(const RankEnvironment& environment, const ShardCheckTask& task);
template <>
TableDigests verify_shard_rows<IdWidth::k64>(const RankEnvironment& environment, const ShardCheckTask& task);

inline TableDigests verify_shard_rows(const RankEnvironment& environment, const ShardCheckTask& task,
                                      IdWidth width) {
  return (width == IdWidth::k32 ? verify_shard_rows<IdWidth::k32>
                                : verify_shard_rows<IdWidth::k64>)(environment, task);
}

}  // namespace dfamin
