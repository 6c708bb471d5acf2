#include "job/scheduler/sizing.h"

#include <numeric>

#include "base/memory_budget.h"
#include "cluster/membership/voter_selection.h"
#include "grouping/grouping_resources.h"
#include "job/scheduler/capacity.h"

namespace dfamin {
namespace {

/// Holds any job on one node.
constexpr std::uint64_t kMaxLimitMib = std::uint64_t{1} << 32;

/// A stored input also has manifests, checksums and partly filled blocks, and admission sees those as used.
constexpr std::uint64_t kInputOverheadDivisor = 32;
constexpr std::uint64_t kMinInputOverheadBytes = 1 << 20;

/// Returns the least value from 1 to `max_value` for which the monotonic `suffices` holds.
std::optional<std::uint64_t> find_least_value(std::uint64_t max_value, const auto& suffices) {
  std::uint64_t low = 0;
  std::uint64_t high = 1;
  while (!suffices(high)) {
    if (high == max_value) return std::nullopt;
    low = std::exchange(high, std::min(2 * high, max_value));
  }
  while (high - low > 1) {
    const std::uint64_t middle = std::midpoint(low, high);
    (suffices(middle) ? high : low) = middle;
  }
  return high;
}

/// Assumes two threads a node, with which the voters and the coordinator of a large cluster give up the most.
ClusterView make_cluster_view(std::size_t node_count, std::uint64_t memory_limit_bytes) {
  ClusterView view{.coordinator = Coordinator{.node_id = kMaxVoterCount}};
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    view.nodes[node_id] = {
        .thread_count = 2, .memory_limit_bytes = memory_limit_bytes, .voter = node_id < kMaxVoterCount};
  }
  return view;
}

std::uint64_t get_cluster_memory(std::size_t node_count, std::uint64_t memory_limit_bytes) {
  return get_admissible_memory(make_cluster_view(node_count, memory_limit_bytes));
}

std::optional<std::size_t> count_remaining_doublings(InputStatistics input, std::uint64_t cluster_bytes) {
  std::optional<std::size_t> count;
  while (input.shape.state_count <= get_max_state_count(IdWidth::k64) &&
         estimate_resources(input).memory_bytes <= cluster_bytes) {
    count = count ? *count + 1 : 0;
    input.shape.state_count *= 2;
    input.scale_counts(2);
  }
  return count;
}

}  // namespace

ClusterSizing size_cluster(const InputStatistics& input, std::size_t node_count,
                           std::uint64_t memory_limit_bytes, std::uint64_t record_bytes) {
  const ResourceEstimate estimate = estimate_job_resources(input, record_bytes);
  const auto find_limit = [&](std::uint64_t bytes) {
    const auto suffices = [&](std::uint64_t limit_mib) {
      return get_cluster_memory(node_count, limit_mib << 20) >= bytes;
    };
    return std::max(find_least_value(kMaxLimitMib, suffices).value_or(kMaxLimitMib) << 20,
                    kMinMemoryLimitBytes);
  };
  const auto find_node_count = [&](std::uint64_t bytes) {
    return find_least_value(kMaxNodeCount, [&](std::size_t count) {
      return get_cluster_memory(count, memory_limit_bytes) >= bytes;
    });
  };
  DiskDemand disk = get_required_disk(estimate, make_cluster_view(node_count, memory_limit_bytes));
  const std::uint64_t uploaded_bytes = record_bytes == 0 ? input.input_bytes : record_bytes;
  disk.stored_bytes += uploaded_bytes + uploaded_bytes / kInputOverheadDivisor + kMinInputOverheadBytes;
  disk.copied_bytes = uploaded_bytes;
  return {find_limit(estimate.memory_bytes),
          find_limit(estimate.in_memory_bytes),
          disk.get_bytes_per_node(node_count, node_count),
          find_node_count(estimate.memory_bytes),
          find_node_count(estimate.in_memory_bytes),
          count_remaining_doublings(input, get_cluster_memory(node_count, memory_limit_bytes))};
}

}  // namespace dfamin
