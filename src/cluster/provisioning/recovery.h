// The operator's side of a rebuild of etcd.
#pragma once

#include "cluster/provisioning/cluster_directory.h"

namespace dfamin {

struct RecoveryOptions {
  bool accepts_data_loss = false;
  bool no_disk_rollback = false;
  std::chrono::seconds timeout{};
};

/// Has one of the running nodes rebuild etcd, and waits until most of them have its records. Returns the
/// nodes that do not answer. Safe to interrupt, to repeat and to run concurrently. Throws UnavailableError.
std::vector<NodeId> recover_cluster(const ClusterDirectory& directory, const RecoveryOptions& options);

/// Whether a node answers that it is rebuilding etcd.
bool is_rebuild_running(const ClusterDirectory& directory);

/// Tells the rebooted nodes that their disks were not rolled back, and returns when most nodes have a
/// publication. Throws UnavailableError after `timeout`.
void resume_cluster(const ClusterDirectory& directory, std::chrono::seconds timeout);

/// Makes the node rebuild etcd at its next start, even if too few others answer to rule out a loss. Throws
/// InvalidInputError if the node runs, or has no records.
void request_rebuild_at_start(const NodeConfig& config);
bool is_rebuild_requested(const NodeConfig& config);
void clear_rebuild_request(const NodeConfig& config);

}  // namespace dfamin
