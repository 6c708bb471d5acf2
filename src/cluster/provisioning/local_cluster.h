// Node processes of a cluster that runs on this machine.
#pragma once

#include <functional>

#include "cluster/provisioning/cluster_directory.h"

namespace dfamin {

/// Returns `node_count` entries with free ports below the ephemeral range, where no outgoing connection can
/// take the port of a stopped node. A new cluster gets a random address in 127.0.0.0/8, which keeps clusters
/// that are stopped, or that start at the same time, from choosing the same sockets.
std::vector<HostEntry> allocate_loopback_hosts(std::size_t node_count,
                                               const std::map<NodeId, NodeConfig>& existing_nodes = {});

/// Starts `executable node` in the background for each of `nodes` that is not running, and returns when
/// `is_ready` holds for all. Throws with the end of a node's log if it keeps exiting or `timeout` passes.
void start_local_nodes(const ClusterDirectory& directory, const std::map<NodeId, NodeConfig>& nodes,
                       const std::filesystem::path& executable,
                       const std::function<bool(const NodeConfig&)>& is_ready, std::chrono::seconds timeout);

/// Returns true when none of `nodes` runs on this machine any more, or false if one outlasts SIGKILL, as a
/// process does that waits for a hung disk.
[[nodiscard]] bool stop_local_nodes(const ClusterDirectory& directory,
                                    const std::map<NodeId, NodeConfig>& nodes);

}  // namespace dfamin
