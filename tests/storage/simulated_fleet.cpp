#include "tests/storage/simulated_fleet.h"

#include "cluster/membership/retirement.h"
#include "storage/placement_change.h"

namespace dfamin::storage {

SimulatedFleet::SimulatedFleet(unsigned node_count, std::function<unsigned(NodeId)> get_zone, unsigned seed,
                               StripeLayout layout)
    : get_zone(std::move(get_zone)), random(seed), layout_(layout) {
  while (view_.nodes.size() < node_count) add_node();
  start_times_.clear();
  advance_time(kStep);
}

NodeId SimulatedFleet::add_node() {
  const NodeId node = view_.nodes.size();
  view_.nodes[node].alive = true;
  start_times_[node] = time_;
  return node;
}

void SimulatedFleet::stop_node(NodeId node) {
  view_.nodes.at(node).alive = false;
  stop_times_.try_emplace(node, time_);
}

void SimulatedFleet::start_node(NodeId node) {
  view_.nodes.at(node).alive = true;
  view_.nodes.at(node).retired = false;
  stop_times_.erase(node);
  if (start_times_.contains(node)) start_times_[node] = time_;
  needs_repair_ = true;
}

void SimulatedFleet::destroy_node(NodeId node) {
  stop_node(node);
  for (Segment& segment : segments_)
    std::erase_if(segment.fragments, [&](const auto& fragment) { return fragment.first == node; });
}

void SimulatedFleet::remove_node(NodeId node) {
  view_.nodes.at(node).removed = true;
  advance_time(kReplacementDelay);
  view_.nodes.at(node).drained = true;
  destroy_node(node);
}

std::vector<WritePlan> SimulatedFleet::write_segments(const std::set<NodeId>& slow_nodes) {
  update_placement();
  WriteRequest request{
      .retention = Retention::kResult, .cluster_size = list_members().size(), .is_usable = [&](NodeId node) {
        return view_.is_healthy(node) && !slow_nodes.contains(node);
      }};
  // Release 0.5.0 needs no minimum of holders, as if all were confirmed.
  for (const NodeId node : list_members()) {
    if (layout_ != kCurrentLayout || !request.is_usable(node)) request.confirmed_outage.insert(node);
  }
  std::vector<WritePlan> plans;
  const std::uint64_t first_id = random();
  for (std::size_t index = 0; index < placement_->get_stripes(placement_->get_version()).size(); ++index) {
    for (const std::uint64_t size : {std::uint64_t{4} << 20, std::uint64_t{random() % 40'000}}) {
      request.segment_id = first_id + index;
      request.size = size;
      const WritePlan plan = plan_write(*placement_, request);
      if (!plan.is_feasible()) continue;
      plans.push_back(plan);
      Segment& segment = segments_.emplace_back(Segment{plan.segment});
      for (unsigned fragment = 0; fragment < plan.quorum; ++fragment)
        segment.fragments.emplace(plan.holders[fragment], fragment);
    }
  }
  needs_repair_ = true;
  return plans;
}

void SimulatedFleet::advance_time(std::chrono::seconds duration) {
  for (const std::chrono::seconds end_time = time_ + duration; time_ < end_time; time_ += kStep) {
    if (std::exchange(needs_repair_, false)) {
      for (Segment& segment : segments_) repair_segment(segment);
    }
    if (!delays_retirement) retire_nodes();
    update_placement();
  }
}

std::set<NodeId> SimulatedFleet::list_members() const {
  std::set<NodeId> members;
  for (const auto& [node, info] : view_.nodes) {
    if (info.is_member()) members.insert(node);
  }
  return members;
}

std::set<NodeId> SimulatedFleet::list_running_nodes() const {
  const std::vector<NodeId> nodes = view_.get_healthy_node_ids();
  return {nodes.begin(), nodes.end()};
}

std::vector<SimulatedFleet::ReadableFragments> SimulatedFleet::list_readable_fragments() const {
  std::vector<ReadableFragments> fragments;
  fragments.reserve(segments_.size());
  for (const Segment& segment : segments_)
    fragments.push_back(
        find_readable_fragments(segment, locate_fragments(*placement_, segment.reference), {}));
  return fragments;
}

unsigned SimulatedFleet::count_unreadable_segments(const std::set<NodeId>& lost_nodes) const {
  return std::ranges::count_if(segments_,
                               [&](const Segment& segment) { return !is_readable(segment, lost_nodes); });
}

unsigned SimulatedFleet::count_segments_that_a_minority_destroys() const {
  const std::set<NodeId> members = list_members();
  return std::ranges::count_if(segments_, [&](const Segment& segment) {
    std::map<NodeId, unsigned> counts;
    for (const auto& fragment : segment.fragments) ++counts[fragment.first];
    std::vector<NodeId> nodes(members.begin(), members.end());
    std::ranges::sort(nodes, std::greater(), [&](NodeId node) { return counts[node]; });
    return !is_readable(segment, {nodes.begin(), nodes.begin() + (std::ssize(nodes) - 1) / 2});
  });
}

unsigned SimulatedFleet::get_max_fragments_per_node() const {
  unsigned max_count = 0;
  for (const Segment& segment : segments_) {
    if (get_locator(segment.reference).data_count == 1) continue;
    std::map<NodeId, unsigned> counts;
    for (const auto& fragment : segment.fragments) max_count = std::max(max_count, ++counts[fragment.first]);
  }
  return max_count;
}

std::map<NodeId, std::uint64_t> SimulatedFleet::get_stored_bytes() const {
  std::map<NodeId, std::uint64_t> bytes;
  for (const Segment& segment : segments_) {
    for (const auto& fragment : segment.fragments)
      bytes[fragment.first] += get_fragment_size(segment.reference);
  }
  return bytes;
}

void SimulatedFleet::retire_nodes() {
  std::vector<NodeId> lost_nodes;
  for (const auto& [node, stop_time] : stop_times_) {
    if (view_.nodes.at(node).is_member() && time_ - stop_time >= kReplacementDelay)
      lost_nodes.push_back(node);
  }
  std::ranges::stable_sort(lost_nodes, {}, [&](NodeId node) { return stop_times_.at(node); });
  const std::size_t stable_count = std::ranges::count_if(list_running_nodes(), [&](NodeId node) {
    return !start_times_.contains(node) || time_ - start_times_.at(node) >= kReplacementDelay;
  });
  view_.retirement = plan_retirement(view_, lost_nodes, stable_count);
  for (const NodeId node : view_.retirement->retired_nodes) view_.nodes.at(node).retired = true;
}

void SimulatedFleet::update_placement() {
  std::vector<StorageMember> members;
  std::map<NodeId, bool> has_space;
  for (const auto& [node, info] : view_.nodes) {
    members.push_back({.node = node,
                       .host = std::to_string(node),
                       .zone = std::to_string(get_zone(node)),
                       .is_healthy = info.alive,
                       .is_removed = info.removed,
                       .is_drained = info.drained,
                       .is_retired = info.retired});
    if (info.alive) has_space[node] = !full_nodes.contains(node);
  }
  const auto get_downtime = [&](NodeId node) { return time_ - stop_times_.at(node); };
  std::vector<PlacementEvent> events = propose_events(*placement_, members, get_downtime, kReplacementDelay);
  if (layout_ != kCurrentLayout) {
    std::erase_if(events,
                  [](const auto& event) { return event.kind == PlacementEvent::Kind::kAdoptWorstLossRule; });
    if (encoded_.empty()) events.push_back({.kind = PlacementEvent::Kind::kAdoptMarginRule});
  }
  add_space_events(placement_->get_roster(), has_space, events);
  if (events.empty()) return;
  encoded_ = placement_->encode_extended(events);
  const auto earlier = std::exchange(placement_, std::make_unique<PlacementLog>(encoded_));
  placement_->reuse_stripes(*earlier);
  needs_repair_ = true;
}

void SimulatedFleet::repair_segment(Segment& segment) const {
  if (!is_readable(segment, {})) return;
  std::map<unsigned, NodeId> holders;
  bool is_complete = true;
  for (const FragmentHolders& location : locate_fragments(*placement_, segment.reference)) {
    const NodeId holder = holders[location.fragment_index] = location.holders.back();
    is_complete &= view_.is_healthy(holder) || placement_->get_roster().retired_nodes.contains(holder);
    if (view_.is_healthy(holder)) segment.fragments.emplace(holder, location.fragment_index);
  }
  std::erase_if(segment.fragments, [&](const auto& fragment) {
    const auto holder = holders.find(fragment.second);
    return view_.is_healthy(fragment.first) &&
           (holder == holders.end() ? is_complete
                                    : holder->second != fragment.first && view_.is_healthy(holder->second));
  });
}

SimulatedFleet::ReadableFragments SimulatedFleet::find_readable_fragments(
    const Segment& segment, std::span<const FragmentHolders> locations,
    const std::set<NodeId>& lost_nodes) const {
  ReadableFragments fragments{get_locator(segment.reference).data_count};
  for (const FragmentHolders& location : locations) {
    const auto holder = std::find_if(location.holders.rbegin(), location.holders.rend(), [&](NodeId node) {
      return segment.fragments.contains({node, location.fragment_index}) && view_.nodes.at(node).alive &&
             !lost_nodes.contains(node);
    });
    if (holder != location.holders.rend()) fragments.holders.push_back(*holder);
  }
  return fragments;
}

bool SimulatedFleet::is_readable(const Segment& segment, const std::set<NodeId>& lost_nodes) const {
  const ReadableFragments fragments =
      find_readable_fragments(segment, locate_sources(*placement_, segment.reference), lost_nodes);
  return fragments.holders.size() >= fragments.data_count;
}

}  // namespace dfamin::storage
