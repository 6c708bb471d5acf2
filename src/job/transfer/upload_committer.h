#pragma once

#include <functional>

#include "job/transfer/upload_table.h"

namespace dfamin {

struct UploadCommitterOptions {
  Compare fence;  ///< Holds during the coordinator's term.
  /// A receipt waits this long for the end of its part, which makes saving it needless.
  Clock::duration receipt_delay = std::chrono::seconds(1);
  Clock::duration activity_interval{};  ///< See UploadTable::apply_action.
  /// Runs before these jobs are read. If etcd has lost a part, another one would otherwise replace it.
  std::function<void(std::vector<std::string> job_names)> adopt_lost_keys = [](auto) {};
};

/// Checks the requests of all uploads in memory, and commits their writes together. Not thread-safe.
class UploadCommitter {
 public:
  UploadCommitter(EtcdClient& etcd, UploadCommitterOptions options)
      : etcd_(etcd), options_(std::move(options)) {}

  /// Returns the replies to as many of the first `requests` as fit one transaction, once that is committed.
  /// Also saves the receipts that are due. After an exception, their writes may still happen, but never after
  /// those of a later call.
  std::vector<UploadReply> commit_batch(std::span<const UploadRequest> requests);

 private:
  /// Reads the tables that `requests` need. Returns how many of the first `requests` that covers.
  std::size_t load_tables(std::span<const UploadRequest> requests);
  void write_due_receipts(WriteBudget& budget);
  /// Commits the pending writes, and drops the tables whose job has changed. Returns false and drops all
  /// tables if etcd has a commit that they lack.
  bool commit_writes();
  /// Returns null unless the table is of `request.job_revision`.
  UploadTable* find_table(const UploadRequest& request);
  /// `entries` are those of the commit key. Returns false and drops all tables if it has changed.
  bool observe_commit(const std::vector<KeyValue>& entries);

  EtcdClient& etcd_;
  const UploadCommitterOptions options_;
  std::map<std::string, UploadTable> tables_;  ///< By job name.
  Revision commit_revision_ = 0;               ///< Of the latest commit that `tables_` have.
};

}  // namespace dfamin
