// The last step of a job. Its input is deleted once it is complete, so all that a download needs is read back
// first.
#pragma once

#include "engine/result_index.h"
#include "job/records/job_record.h"
#include "shard/rank_environment.h"

namespace dfamin {

/// Collective. Stores the indexes and the manifest of the engine's `result`, and of the `tables` of shard
/// files. Reads back those, the pieces that they list and the job's symbol names. Returns the manifest, on
/// rank 0. Throws as read_back_result does.
SegmentRef store_result(const RankEnvironment& environment, EtcdClient& etcd, const Job& job,
                        const Checkpoint& result, std::span<const VerifiedDataset> tables);

}  // namespace dfamin
