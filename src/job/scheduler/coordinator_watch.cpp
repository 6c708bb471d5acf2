#include "job/scheduler/coordinator_watch.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/eviction.h"
#include "job/worker/worker_report.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kWatcherCount = 3;
constexpr auto kPingTimeout = 2s;
constexpr int kMaxRefusalCount = 3;
/// A firewall between two nodes also refuses connections, and must not make them depose each other for ever.
/// So a node that has deposed a live coordinator deposes no other for this long.
constexpr auto kHoldOffDuration = 10min;

/// The watchers are spread over the node IDs, because neighbours fail together.
bool is_watcher(const ClusterView& view, NodeId node_id) {
  std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  std::erase_if(node_ids, [&](NodeId other_id) { return view.is_coordinator(other_id); });
  for (std::size_t index = 0; index < kWatcherCount && !node_ids.empty(); ++index) {
    if (node_ids[index * node_ids.size() / kWatcherCount] == node_id) return true;
  }
  return false;
}

}  // namespace

void CoordinatorWatch::check_coordinator(const ClusterView& view) {
  const Clock::time_point now = Clock::now();
  if (!view.coordinator || has_deposed_live_node(view) || !is_watcher(view, node_.config.address.id)) return;
  if (std::exchange(coordinator_, *view.coordinator) != *view.coordinator) {
    refusal_count_ = 0;
  } else if (reply_.wait_for(0s) != std::future_status::ready) {
    return;
  } else {
    try {
      reply_.get();
      refusal_count_ = 0;
    } catch (const UnavailableError&) {
      refusal_count_ = now < ping_time_ + kPingTimeout / 2 ? refusal_count_ + 1 : 0;
    }
  }
  ping_time_ = now;
  reply_ = node_.transport.call_method(coordinator_.node_id, Lane::kControl, kPingMethod, {}, kPingTimeout);
  if (refusal_count_ < kMaxRefusalCount) return;
  spdlog::warn("event=coordinator_deposed node={} cause=\"it refuses connections\"", coordinator_.node_id);
  deposed_nodes_[coordinator_.node_id] = {view.nodes.at(coordinator_.node_id), now + kHoldOffDuration};
  mark_nodes_down(node_.etcd, view, {&coordinator_.node_id, 1});
}

bool CoordinatorWatch::has_deposed_live_node(const ClusterView& view) const {
  return std::ranges::any_of(deposed_nodes_, [&](const auto& entry) {
    const NodeInfo& node = view.nodes.at(entry.first);
    const auto& [earlier, deadline] = entry.second;
    return Clock::now() < deadline && node.incarnation == earlier.incarnation &&
           node.registration_revision != earlier.registration_revision;
  });
}

}  // namespace dfamin
