// The steps that a job of shard files takes before the engine. Both are collective. `input` is the content of
// the job's initial checkpoint, on rank 0 only.
#pragma once

#include "cluster/membership/cluster_view.h"
#include "job/records/job_record.h"
#include "shard/rank_environment.h"

namespace dfamin {

/// Stores the rows of a job that needs grouping. Returns the specification of the job on those rows, on rank
/// 0. Throws InvalidInputError on every rank.
JobSpecification group_job_input(const RankEnvironment& environment, const JobRecord& record,
                                 const Checkpoint& input, const ClusterView& view);

/// Checks the rows of a grouped job against its records. Throws VerificationError on every rank. The engine
/// commits only after that, so a job whose rank 0 `has_checkpoint` is not checked again.
void verify_job_input(const RankEnvironment& environment, const JobRecord& record, const Checkpoint& input,
                      bool has_checkpoint);

}  // namespace dfamin
