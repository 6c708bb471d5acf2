#include "job/scheduler/capacity.h"

#include <fmt/core.h>

#include <algorithm>

#include "api/job_service.h"
#include "base/memory_budget.h"
#include "base/units.h"

namespace dfamin {
namespace {

/// The code, stacks, connections and storage buffers of a node. It covers what get_share_bytes withholds
/// under a small limit, which must not be subtracted twice. See journal/memory-limit.md.
constexpr std::uint64_t kNodeOverheadBytes = 64 << 20;
constexpr std::uint64_t kSlackDivisor = 10;
/// From this size on, etcd and the coordinator take much of a core, and every exchange would wait for their
/// nodes.
constexpr std::size_t kLargeClusterNodeCount = 128;

/// Returns a layout for each size of thread, from the most even one on.
std::vector<MemoryLayout> list_layouts(const ClusterView& view, std::span<const NodeId> node_ids) {
  std::set<std::uint64_t> thread_sizes;
  for (const NodeId node_id : node_ids) thread_sizes.insert(get_thread_memory(view.nodes.at(node_id)));
  thread_sizes.erase(0);
  std::vector<MemoryLayout> layouts(thread_sizes.size());
  std::ranges::transform(thread_sizes, layouts.begin(),
                         [](std::uint64_t size) { return MemoryLayout{size}; });
  for (const NodeId node_id : node_ids) {
    const NodeInfo& node = view.nodes.at(node_id);
    const unsigned thread_count = count_computing_threads(view, node_id);
    for (MemoryLayout& layout : layouts) {
      const std::uint64_t bytes =
          layout.full_share_bytes / kFullShare * layout.get_share(node) * thread_count;
      layout.total_bytes += bytes;
      layout.max_node_bytes = std::max(layout.max_node_bytes, bytes);
    }
  }
  return layouts;
}

std::string describe_misfit(const ResourceEstimate& estimate, const DiskDemand& disk,
                            std::uint64_t memory_bytes, const ClusterView& view, std::size_t node_count) {
  return fmt::format(
      "it needs {} of memory and {} of disk on each node; the cluster has {} of memory on {} nodes",
      format_bytes(estimate.memory_bytes),
      format_bytes(disk.get_bytes_per_node(list_member_ids(view).size(), node_count)),
      format_bytes(memory_bytes), node_count);
}

}  // namespace

std::uint64_t get_job_memory(std::uint64_t memory_limit_bytes) {
  return std::max(memory_limit_bytes / 100 * kJobMemoryPercent, kNodeOverheadBytes) - kNodeOverheadBytes;
}

std::uint64_t get_thread_memory(const NodeInfo& node) {
  if (node.thread_count == 0) return 0;  // A voter that has never registered.
  return get_job_memory(node.memory_limit_bytes) / node.thread_count;
}

unsigned count_computing_threads(const ClusterView& view, NodeId node_id) {
  const NodeInfo& node = view.nodes.at(node_id);
  const bool reserves_thread = node.thread_count > 1 && view.nodes.size() >= kLargeClusterNodeCount &&
                               (node.voter || view.is_coordinator(node_id));
  return reserves_thread ? node.thread_count - 1 : node.thread_count;
}

MemoryShare MemoryLayout::get_share(const NodeInfo& node) const {
  const std::uint64_t thread_bytes = get_thread_memory(node);
  return thread_bytes >= full_share_bytes ? kFullShare : thread_bytes * kFullShare / full_share_bytes;
}

MemoryLayout choose_layout(const ClusterView& view, std::span<const NodeId> node_ids,
                           std::uint64_t memory_bytes) {
  MemoryLayout largest;
  for (const MemoryLayout& layout : list_layouts(view, node_ids)) {
    if (layout.total_bytes >= memory_bytes) return layout;
    if (layout.total_bytes > largest.total_bytes) largest = layout;
  }
  return largest;
}

std::uint64_t get_usable_memory(const ClusterView& view, std::span<const NodeId> node_ids) {
  return choose_layout(view, node_ids, UINT64_MAX).total_bytes;
}

std::uint64_t get_admissible_memory(const ClusterView& view, std::span<const NodeId> node_ids) {
  std::uint64_t bytes = 0;
  for (const MemoryLayout& layout : list_layouts(view, node_ids)) {
    const std::uint64_t slack_bytes = std::max(layout.total_bytes / kSlackDivisor, layout.max_node_bytes);
    bytes = std::max(
        {bytes, layout.total_bytes - slack_bytes, std::min(layout.total_bytes, 2 * layout.max_node_bytes)});
  }
  return bytes;
}

std::uint64_t get_admissible_memory(const ClusterView& view) {
  std::vector<NodeId> node_ids = list_member_ids(view);
  if (view.retirement && view.retirement->is_peak_even &&
      node_ids.size() == view.retirement->min_member_count) {
    std::set<std::pair<std::uint64_t, NodeId>> retired_nodes;
    for (const auto& [node_id, node] : view.nodes) {
      if (node.retired) retired_nodes.emplace(node.memory_limit_bytes, node_id);
    }
    if (!retired_nodes.empty()) node_ids.push_back(retired_nodes.begin()->second);
  }
  return get_admissible_memory(view, node_ids);
}

DiskDemand get_required_disk(const ResourceEstimate& estimate, const ClusterView& view) {
  const std::vector<NodeId> node_ids = list_member_ids(view);
  const std::uint64_t admissible_bytes = get_admissible_memory(view);
  const std::uint64_t surviving_bytes =
      std::min(admissible_bytes,
               get_usable_memory(view, node_ids) * count_surviving_nodes(node_ids.size()) / node_ids.size());
  DiskDemand demand{.stored_bytes = estimate.storage_bytes,
                    .scratch_bytes = surviving_bytes < estimate.in_memory_bytes ? estimate.scratch_bytes : 0};
  // While almost half of the nodes are down, each other one stores up to a whole copy of each new segment.
  // That is several times the real use of a large job, so its disks get the same slack as its memory.
  if (estimate.extra_memory_bytes > estimate.memory_bytes)
    demand.min_node_count = node_ids.size() - std::max<std::size_t>(node_ids.size() / kSlackDivisor, 1);
  if (estimate.extra_memory_bytes <= admissible_bytes) {
    demand.extra_stored_bytes = estimate.extra_storage_bytes;
    demand.max_scratch_bytes =
        surviving_bytes < estimate.extra_in_memory_bytes ? estimate.extra_scratch_bytes : 0;
  }
  return demand;
}

std::vector<NodeId> list_member_ids(const ClusterView& view) {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.is_member()) node_ids.push_back(node_id);
  }
  return node_ids;
}

void require_capacity(const ResourceEstimate& estimate, const ClusterView& view,
                      std::span<const std::uint64_t> free_disk_bytes, std::uint64_t copied_bytes) {
  const std::vector<NodeId> member_ids = list_member_ids(view);
  const std::vector<NodeId> healthy_ids = view.get_healthy_node_ids();
  const std::uint64_t admissible_bytes = get_admissible_memory(view);
  const std::uint64_t memory_bytes = std::min(admissible_bytes, get_usable_memory(view, healthy_ids));
  DiskDemand disk = get_required_disk(estimate, view);
  disk.copied_bytes = copied_bytes;
  if (estimate.memory_bytes <= memory_bytes && disk.fits_disks(member_ids.size(), free_disk_bytes)) return;
  const auto [min_free_bytes, max_free_bytes] = std::ranges::minmax(free_disk_bytes);
  const std::string message =
      fmt::format("job does not fit: {}, with slack for failures, and {} to {} of free disk on each",
                  describe_misfit(estimate, disk, memory_bytes, view, healthy_ids.size()),
                  format_bytes(min_free_bytes), format_bytes(max_free_bytes));
  std::vector all_free_bytes(free_disk_bytes.begin(), free_disk_bytes.end());
  all_free_bytes.resize(member_ids.size(), max_free_bytes);
  if (estimate.memory_bytes <= admissible_bytes && disk.fits_disks(member_ids.size(), all_free_bytes))
    throw UnavailableError(message + ", while other nodes are down");
  throw JobRefusedError(message);
}

void require_capacity_for_shape(const Shape& shape, ClusterView view, std::size_t min_node_count) {
  if (view.nodes.empty()) return;
  const NodeInfo largest = std::ranges::max_element(view.nodes, {}, [](const auto& entry) {
                             return entry.second.memory_limit_bytes;
                           })->second;
  const std::size_t id_count =
      std::max<std::size_t>(min_node_count, view.nodes.rbegin()->first + 1) + view.pending_nodes.size();
  for (NodeId node_id = 0; node_id < id_count; ++node_id) {
    NodeInfo& node = view.nodes[node_id];
    if (node.thread_count != 0) continue;
    node.thread_count = largest.thread_count;
    node.memory_limit_bytes = largest.memory_limit_bytes;
  }
  const std::vector<NodeId> node_ids = list_member_ids(view);
  const std::uint64_t memory_bytes = get_admissible_memory(view);
  const ResourceEstimate estimate = estimate_resources({shape});
  if (estimate.memory_bytes <= memory_bytes || node_ids.empty()) return;
  throw JobRefusedError(fmt::format(
      "job does not fit: for its {} states alone {}, with slack for failures",
      format_count(shape.state_count),
      describe_misfit(estimate, get_required_disk(estimate, view), memory_bytes, view, node_ids.size())));
}

}  // namespace dfamin
