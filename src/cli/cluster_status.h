// The commands that read the status of a cluster: dfamin cluster status and wait.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>

#include "api/client_config.h"

namespace dfamin {

/// Whether the node that reported `cluster_status` has a quorum, and knows the coordinator and the voters.
bool accepts_jobs(const nlohmann::json& cluster_status);

/// Throws UnavailableError after printing if there is no quorum.
void print_cluster_status(const ClientConfig& config, bool print_json);

/// Returns when jobs are accepted and `min_node_count` nodes are healthy. After `timeout` it throws
/// UnavailableError with the cluster's problems.
void wait_for_cluster(const ClientConfig& config, std::size_t min_node_count, std::chrono::seconds timeout);

}  // namespace dfamin
