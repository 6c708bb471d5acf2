#include "cluster/membership/retirement.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/records.h"

namespace dfamin {
namespace {

/// An even count tolerates no more failures than the odd one below it.
std::size_t round_down_to_odd(std::size_t count) { return count == 0 ? 0 : (count - 1) | 1; }

}  // namespace

RetirementRecord plan_retirement(const ClusterView& view, const std::vector<NodeId>& lost_nodes,
                                 std::size_t stable_count) {
  RetirementRecord record;
  std::size_t member_count = 0;
  std::size_t live_count = 0;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.retired) record.retired_nodes.insert(node_id);
    member_count += node.is_member() ? 1 : 0;
    live_count += node.is_member() && node.has_lease() ? 1 : 0;
  }
  // Only a removal brings the members below the minimum, and so lowers it.
  const bool may_lack_replacement = !record.retired_nodes.empty() && member_count % 2 == 1;
  const std::size_t peak_count =
      std::clamp(view.retirement ? view.retirement->min_member_count + (view.retirement->is_peak_even ? 1 : 0)
                                 : member_count,
                 std::min(live_count, stable_count), member_count + (may_lack_replacement ? 1 : 0));
  record.min_member_count = round_down_to_odd(peak_count);
  record.is_peak_even = peak_count > record.min_member_count;
  for (const NodeId node_id : lost_nodes) {
    if (member_count == record.min_member_count) break;
    record.retired_nodes.insert(node_id);
    --member_count;
  }
  return record;
}

void RetirementManager::retire_lost_members() {
  const auto view = context_.views.get_value();
  std::set<NodeId> down_members;
  std::set<NodeId> live_members;
  for (const auto& [node_id, node] : view->nodes) {
    if (context_.registration.is_connected() && node.is_member() && !node.registering)
      (node.has_lease() ? live_members : down_members).insert(node_id);
  }
  const Clock::time_point now = Clock::now();
  outage_timers_.update_timers(down_members, now);
  lease_timers_.update_timers(live_members, now);
  if (!view->is_coordinator(context_.config.address.id)) return;

  const Clock::time_point cutoff_time = now - get_replacement_delay(context_.config);
  // The nodes of `cluster init` replace no other, so they are stable at once.
  const auto is_added = [&](NodeId node_id) { return node_id >= context_.config.initial_hosts.size(); };
  const std::size_t stable_count =
      std::ranges::count_if(live_members, std::not_fn(is_added)) +
      std::ranges::count_if(lease_timers_.list_started_before(cutoff_time), is_added);
  const RetirementRecord record =
      plan_retirement(*view, outage_timers_.list_started_before(cutoff_time), stable_count);
  if (record == view->retirement) return;
  const Transaction update{
      {view->coordinator->get_fence(),
       compare_no_write_after(kRetirementKey, std::string(kRetirementKey) + '~', view->revision)},
      {make_put(kRetirementKey, nlohmann::json(record).dump())}};
  if (!context_.etcd.commit_transaction(update).succeeded) return;
  for (const NodeId node_id : record.retired_nodes) {
    if (!view->nodes.at(node_id).retired) spdlog::info("event=node_retired node={}", node_id);
  }
}

}  // namespace dfamin
