#pragma once

#include "base/periodic_task.h"
#include "job/node_context.h"
#include "job/publication/publication_client.h"
#include "job/transfer/upload_committer.h"

namespace dfamin {

/// The job's record, parts or names are no longer those that the caller has read. The caller starts over.
class JobChangedError : public std::exception {};

/// Sends this node's UploadRequests to the coordinator, and serves those of all nodes while this node is the
/// coordinator. Thread-safe.
class UploadCoordinator {
 public:
  explicit UploadCoordinator(const NodeContext& node);
  ~UploadCoordinator();

  /// Throws JobChangedError, or UnavailableError, after which `action` may still take effect.
  UploadReply run_action(const Job& job, UploadAction action) const;
  /// Does not wait, and loses `receipt` if the coordinator fails.
  void post_receipt(const Job& job, AddReceipt receipt) const;

 private:
  /// Throws UnavailableError if there is no coordinator.
  std::future<Bytes> send_request(const Job& job, UploadAction action) const;
  void serve_requests();
  /// Returns the committer of this node's term, or throws UnavailableError.
  UploadCommitter& get_committer();

  const NodeContext node_;
  PublicationClient publications_{node_};
  std::mutex mutex_;  ///< Guards the next two members, which have equal sizes.
  std::vector<UploadRequest> requests_;
  std::vector<Responder> responders_;
  Coordinator term_;  // Only `task_` uses this member and the next.
  std::optional<UploadCommitter> committer_;
  PeriodicTask task_;
};

}  // namespace dfamin
