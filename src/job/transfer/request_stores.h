#pragma once

#include "base/periodic_task.h"
#include "job/node_context.h"

namespace dfamin {

/// Opens the stores of client requests, and aborts each when it can no longer succeed: its job has ended or
/// was deleted since, its client has left, or the node has lost its quorum. Thread-safe.
class RequestStores {
 public:
  explicit RequestStores(const NodeContext& node);

  /// `data` is kInput or kResult, which outlives the end of its job.
  std::shared_ptr<JobStore> open_store(const Job& job, Retention data);

 private:
  struct Entry {
    std::string job_name;
    JobId job_id = 0;
    Revision job_revision = 0;
    Retention data = Retention::kInput;
    std::weak_ptr<JobStore> store;
    std::stop_token stop_token;
  };

  void abort_obsolete_stores();

  NodeContext node_;
  std::mutex mutex_;  ///< Guards `entries_`.
  std::vector<Entry> entries_;
  PeriodicTask task_;
};

}  // namespace dfamin
