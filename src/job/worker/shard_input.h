// The steps that a job of shard files takes before the engine. Both are collective.
#pragma once

#include "cluster/membership/cluster_view.h"
#include "engine/result_index.h"
#include "job/worker/committer.h"
#include "shard/rank_environment.h"

namespace dfamin {

/// The whole epoch of a job that needs grouping: stores its rows, or finds that its records are no automaton,
/// and ends the epoch through `committer`. That and `input`, the job's initial checkpoint, are set on rank 0
/// only.
void group_job_input(const RankEnvironment& environment, const JobRecord& record, const Checkpoint& input,
                     const ClusterView& view, Committer* committer);

/// Checks the rows of a grouped job against its records, unless the `table_digests` of rank 0's checkpoint
/// show that an earlier epoch has, and sets those. Then reads the IDs and the label table, and returns them.
/// Throws VerificationError on every rank.
std::vector<VerifiedDataset> verify_job_input(const RankEnvironment& environment, const JobRecord& record,
                                              TableDigests& table_digests);

}  // namespace dfamin
