#include "storage/placement_change.h"

#include <algorithm>

#include "storage/loss_model.h"

namespace dfamin::storage {
namespace {

using Kind = PlacementEvent::Kind;

/// A removal waits for the fragments of nodes that are down, so those are replaced sooner while one is
/// pending.
constexpr Clock::duration kReplacementDelayDuringRemoval = std::chrono::seconds(10);

/// From this many events on, the outages of a node with more than kUndampedJoinCount joins are damped.
constexpr std::int64_t kUndampedEventCount = 8192;
constexpr std::int64_t kUndampedJoinCount = 8;
constexpr std::int64_t kEventsPerDoubling = 1024;
constexpr std::int64_t kMaxDoublingCount = 24;

/// Nothing can shorten the log, so it must not record every outage of a node that keeps failing. Returns how
/// much longer than usual an outage of `node` must last. The delay doubles with each further recorded one,
/// unless the log grows more slowly. See journal/placement-log-growth.md.
Clock::duration compute_damping(const PlacementLog& placement, NodeId node,
                                Clock::duration replacement_delay) {
  const std::int64_t doubling_count =
      std::clamp(std::min(static_cast<std::int64_t>(placement.count_joins(node)) - kUndampedJoinCount,
                          (std::ssize(placement.get_events()) - kUndampedEventCount) / kEventsPerDoubling),
                 std::int64_t{0}, kMaxDoublingCount);
  return std::min<Clock::duration>(replacement_delay, std::chrono::minutes(1)) * ((1 << doubling_count) - 1);
}

bool is_draining(const StorageMember& member) { return member.is_removed && !member.is_drained; }

/// Adds an event of `kind` for each node of `desired` that `current` lacks or has with other domains.
void add_events(Kind kind, const Topology& current, const Topology& desired,
                std::vector<PlacementEvent>& events) {
  for (const auto& [node, domains] : desired) {
    if (!current.contains(node) || current.at(node) != domains)
      events.push_back({.kind = kind, .node = node, .domains = domains});
  }
}

std::vector<PlacementEvent> list_differences(const Roster& current, const Roster& desired) {
  std::vector<PlacementEvent> events;
  add_events(Kind::kJoin, current.topology, desired.topology, events);
  add_events(Kind::kSuspend, current.suspended_nodes, desired.suspended_nodes, events);
  for (const NodeId node : desired.retired_nodes) {
    if (!current.retired_nodes.contains(node)) events.push_back({.kind = Kind::kRetire, .node = node});
  }
  std::set<NodeId> known_nodes = current.retired_nodes;
  for (const auto& member : current.list_members()) known_nodes.insert(member.first);
  for (const NodeId node : known_nodes) {
    if (!desired.topology.contains(node) && !desired.is_absent(node))
      events.push_back({.kind = Kind::kLeave, .node = node});
  }
  return events;
}

}  // namespace

std::vector<PlacementEvent> propose_events(const PlacementLog& placement,
                                           std::span<const StorageMember> members,
                                           const std::function<Clock::duration(NodeId)>& get_downtime,
                                           Clock::duration replacement_delay) {
  const Roster& current = placement.get_roster();
  const bool has_pending_removal = std::ranges::any_of(members, is_draining);
  if (has_pending_removal) replacement_delay = std::min(replacement_delay, kReplacementDelayDuringRemoval);
  const auto get_excess_downtime = [&](NodeId node) {
    return get_downtime(node) -
           (has_pending_removal ? Clock::duration() : compute_damping(placement, node, replacement_delay));
  };
  const auto keeps_slots = [&](const StorageMember& member) {
    if (member.is_healthy) return true;
    if (!current.topology.contains(member.node))
      return !current.is_absent(member.node) && !placement.has_ever_joined(member.node);
    return get_excess_downtime(member.node) < replacement_delay;
  };
  Roster desired;
  std::size_t healthy_count = 0;
  for (const StorageMember& member : members) {
    if (member.is_removed) continue;
    healthy_count += member.is_healthy ? 1 : 0;
    if (member.is_member() ||
        (current.topology.contains(member.node) && get_excess_downtime(member.node) < Clock::duration())) {
      (keeps_slots(member) ? desired.topology : desired.suspended_nodes)[member.node] =
          make_failure_domains(member.zone, member.host);
    } else {
      desired.retired_nodes.insert(member.node);
    }
  }
  if (desired.topology.empty()) return {};

  std::vector<PlacementEvent> events = list_differences(current, desired);
  if (placement.get_layout(placement.get_version()) != kCurrentLayout)
    events.push_back({.kind = Kind::kAdoptWorstLossRule});
  const std::size_t member_count = desired.topology.size() + desired.suspended_nodes.size();
  // The disks of a few nodes cannot take the fragments of a large cluster.
  const bool can_evacuate = 2 * healthy_count > member_count || member_count <= kMaxSmallClusterSize;
  const bool is_removal =
      has_pending_removal || std::ranges::count(events, Kind::kLeave, &PlacementEvent::kind) > 0;
  if (is_removal && can_evacuate && (!events.empty() || !current.is_evacuation))
    events.push_back({.kind = Kind::kEvacuate});
  return events;
}

void add_space_events(const Roster& roster, const std::map<NodeId, bool>& has_space,
                      std::vector<PlacementEvent>& events) {
  const bool has_other_events = !events.empty();
  for (const auto& [node, is_free] : has_space) {
    if (is_free && roster.full_nodes.contains(node))
      events.push_back({.kind = Kind::kUnmarkFull, .node = node});
    if (!is_free && !roster.full_nodes.contains(node) && has_other_events)
      events.push_back({.kind = Kind::kMarkFull, .node = node});
  }
}

}  // namespace dfamin::storage
