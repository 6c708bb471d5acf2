#pragma once

#include "cluster/provisioning/cluster_directory.h"

namespace dfamin {

/// Lets a new cluster form as soon as a majority of its initial voters run, and returns when it has formed.
/// Safe to repeat: it creates no cluster if any voter that answers has been part of one. The nodes cannot
/// decide this, because an absent voter may hold the last copy of a cluster whose other voters were
/// reinstalled. See journal/first-start.md. Throws UnavailableError after `timeout`.
void bootstrap_cluster(const ClusterDirectory& directory, std::chrono::seconds timeout);

}  // namespace dfamin
