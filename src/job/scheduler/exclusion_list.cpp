#include "job/scheduler/exclusion_list.h"

#include <algorithm>
#include <cmath>

namespace dfamin {
namespace {

/// Outlasts the lease of a dead process.
constexpr double kShortExclusionSeconds = 4;
constexpr double kLongExclusionSeconds = 30;
/// Also the time without faults after which earlier ones are forgotten.
constexpr double kMaxExclusionSeconds = 600;
constexpr int kRecurringFaultCount = 3;

}  // namespace

void ExclusionList::exclude_node(NodeId node_id, std::uint64_t incarnation, FaultKind kind, double now,
                                 Revision epoch) {
  Exclusion& exclusion = exclusions_[node_id];
  if (epoch != 0 && exclusion.epoch == epoch) --exclusion.fault_count;
  const int earlier_count = now > exclusion.end_time + kMaxExclusionSeconds ? 0 : exclusion.fault_count;
  const bool is_short =
      kind == FaultKind::kLost || kind == FaultKind::kPartitioned || kind == FaultKind::kTransientError;
  const double seconds = std::ldexp(is_short ? kShortExclusionSeconds : kLongExclusionSeconds, earlier_count);
  exclusion = {kind, incarnation, earlier_count + 1, now + std::min(seconds, kMaxExclusionSeconds), epoch};
}

std::set<NodeId> ExclusionList::select_eligible_nodes(const ClusterView& view, double now) const {
  std::set<NodeId> node_ids;
  for (const NodeId node_id : view.get_healthy_node_ids()) {
    if (find_exclusion(view, node_id, now) == nullptr) node_ids.insert(node_id);
  }
  return node_ids;
}

bool ExclusionList::was_slow(const ClusterView& view, NodeId node_id, double now) const {
  const Exclusion* exclusion = find_exclusion(view, node_id, now - kMaxExclusionSeconds);
  return exclusion != nullptr && exclusion->kind == FaultKind::kSlow;
}

void ExclusionList::clear_exclusions(double now) {
  for (auto& [node_id, exclusion] : exclusions_) {
    if (exclusion.fault_count < kRecurringFaultCount) exclusion.end_time = std::min(exclusion.end_time, now);
  }
}

bool ExclusionList::is_majority_unreachable(const ClusterView& view, double now) const {
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  const auto count = std::ranges::count_if(node_ids, [&](NodeId node_id) {
    const Exclusion* exclusion = find_exclusion(view, node_id, now);
    return exclusion != nullptr && exclusion->kind == FaultKind::kUnreachable;
  });
  return count >= 2 && 2 * count >= std::ssize(node_ids);
}

const ExclusionList::Exclusion* ExclusionList::find_exclusion(const ClusterView& view, NodeId node_id,
                                                              double now) const {
  const auto entry = exclusions_.find(node_id);
  if (entry == exclusions_.end() || now >= entry->second.end_time) return nullptr;
  const bool has_restarted = view.nodes.at(node_id).incarnation != entry->second.incarnation;
  return has_restarted && entry->second.fault_count < kRecurringFaultCount ? nullptr : &entry->second;
}

}  // namespace dfamin
