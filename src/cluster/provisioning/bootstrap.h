#pragma once

#include <thread>

#include "cluster/provisioning/cluster_directory.h"

namespace dfamin {

/// The ID under which a command calls the nodes.
inline constexpr NodeId kOperatorId = std::numeric_limits<NodeId>::max() - 1;

/// Lets a new cluster form as soon as a majority of its initial voters run, and returns when it has formed.
/// Safe to repeat: it creates no cluster if `directory` or any voter that answers records an earlier one. The
/// nodes cannot decide this, because an absent voter may hold the last copy of a cluster whose other voters
/// were reinstalled. See journal/first-start.md. Throws UnavailableError after `timeout`.
void bootstrap_cluster(const ClusterDirectory& directory, std::chrono::seconds timeout);

/// Until the thread is stopped, lets voters start that were restored with their whole directories, once a
/// majority of the nodes of `directory` answer and none knows later voters.
[[nodiscard]] std::jthread start_voter_confirmation(const ClusterDirectory& directory);

}  // namespace dfamin
