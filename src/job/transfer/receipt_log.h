#pragma once

#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/periodic_task.h"
#include "job/node_context.h"

namespace dfamin {

/// Saves the receipts that this node issued to etcd, in batches, so that an interrupted upload can resume on
/// any node. A lost receipt only causes its segment to be sent again. Thread-safe.
class ReceiptLog {
 public:
  explicit ReceiptLog(const NodeContext& node);

  void add_receipt(const Job& job, const PartRange& part, SegmentReceipt receipt);

  /// Returns the receipts of `part` that are not saved yet.
  std::vector<SegmentReceipt> collect_receipts(JobId job_id, const PartRange& part);

 private:
  struct Batch {
    Job job;  ///< Uploading.
    PartRange part;
    Clock::time_point due_time;
    std::vector<SegmentReceipt> receipts;
  };

  std::optional<Batch> take_due_batch();
  void save_due_batches();

  NodeContext node_;
  std::mutex mutex_;            ///< Guards `batches_`.
  std::vector<Batch> batches_;  ///< Oldest first.
  PeriodicTask task_;
};

}  // namespace dfamin
