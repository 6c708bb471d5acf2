#pragma once

#include "api/job_service.h"
#include "job/records/part_table.h"
#include "job/scheduler/status_poller.h"
#include "job/transfer/label_checker.h"

namespace dfamin {

/// Throws as seal_job if `job` with `parts` is unreadable, or does not fit the cluster. Changes no job.
void require_admission(const NodeContext& node, StatusPoller& poller, RequestStores& stores, const Job& job,
                       std::span<const PartRecord> parts, const std::string& symbol_hash);

/// Queues `job` if its parts cover all states, are the input that `options` identify and are readable, and it
/// fits the cluster. Returns an already sealed job of that input as is. Records a refusal in the job's
/// status.
Job seal_job(const NodeContext& node, StatusPoller& poller, RequestStores& stores, const LabelChecker& labels,
             Job job, const SubmitOptions& options);

}  // namespace dfamin
