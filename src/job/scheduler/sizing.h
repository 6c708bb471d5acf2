// The inverse of admission: the smallest cluster of equal nodes that accepts a job.
#pragma once

#include <optional>

#include "config/node_config.h"
#include "engine/resources.h"

namespace dfamin {

struct ClusterSizing {
  // For the given node count.
  std::uint64_t memory_bytes_per_node = 0;     ///< The least memory limit that accepts the job.
  std::uint64_t in_memory_bytes_per_node = 0;  ///< The least with which it needs no scratch files.
  std::uint64_t disk_bytes_per_node = 0;       ///< With the given memory limit, the input included.
  // For the given memory limit. Empty if kMaxNodeCount are too few.
  std::optional<std::size_t> min_node_count;
  std::optional<std::size_t> in_memory_node_count;
  /// For both: how often the states can double until the memory refuses the job. Empty if it does so now.
  std::optional<std::size_t> remaining_doubling_count;
};

/// `record_bytes` is as in estimate_job_resources.
ClusterSizing size_cluster(const InputStatistics& input, std::size_t node_count,
                           std::uint64_t memory_limit_bytes, std::uint64_t record_bytes = 0);

}  // namespace dfamin
