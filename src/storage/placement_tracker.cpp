#include "storage/placement_tracker.h"

#include <spdlog/spdlog.h>

#include "storage/loss_model.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

constexpr Clock::duration kMinReloadInterval = 50ms;
constexpr Clock::duration kMaxRetryInterval = 3s;
/// Replaying the log is quadratic in its versions, so the nodes of a large cluster join in batches.
constexpr Clock::duration kMinChangeInterval = 500ms;
/// A removal waits for the fragments of nodes that are down, so those are replaced sooner while one is
/// pending.
constexpr std::chrono::milliseconds kReplacementDelayDuringRemoval = 10s;

bool is_active(const StorageMember& member) { return member.is_healthy && !member.is_removed; }
bool is_draining(const StorageMember& member) { return member.is_removed && !member.is_drained; }

/// Adds an event of `kind` for each node of `desired` that `current` lacks or has with other domains.
void add_events(PlacementEvent::Kind kind, const Topology& current, const Topology& desired,
                std::vector<PlacementEvent>& events) {
  for (const auto& [node, domains] : desired) {
    if (!current.contains(node) || current.at(node) != domains)
      events.push_back({.kind = kind, .node = node, .domains = domains});
  }
}

}  // namespace

PlacementTracker::PlacementTracker(NodeId node, const StorageOptions& options,
                                   PlacementRegister& placement_register)
    : node_(node),
      options_(options),
      register_(placement_register),
      thread_([this](std::stop_token stop_token) { run_loop(std::move(stop_token)); }) {}

void PlacementTracker::set_members(std::vector<StorageMember> members) {
  const std::scoped_lock lock(mutex_);
  members_ = std::move(members);
  for (const StorageMember& member : members_) {
    if (member.is_healthy) {
      const bool has_registered =
          std::exchange(registrations_[member.node], member.registration) != member.registration;
      if (unhealthy_since_.erase(member.node) > 0 || has_registered)
        latest_recoveries_[member.node] = ++recovery_count_;
    } else {
      unhealthy_since_.try_emplace(member.node, Clock::now());
    }
  }
  publish_view(view_->placement);
}

std::shared_ptr<const PlacementView> PlacementTracker::get_view() const {
  const std::scoped_lock lock(mutex_);
  return view_;
}

void PlacementTracker::request_reload() {
  const std::scoped_lock lock(mutex_);
  is_reload_requested_ = true;
  reload_requested_.notify_one();
}

void PlacementTracker::run_loop(std::stop_token stop_token) {
  const auto needs_reload = [&] { return is_reload_requested_ || (!members_.empty() && !view_->is_settled); };
  Clock::duration backoff = kMinReloadInterval;
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    is_reload_requested_ = false;
    lock.unlock();
    try {
      synchronize_log();
    } catch (const std::exception& error) {
      spdlog::warn("placement log is unavailable: {}", error.what());
    }
    lock.lock();
    reload_requested_.wait_for(lock, stop_token, backoff, [] { return false; });
    backoff = needs_reload() ? std::min(2 * backoff, kMaxRetryInterval) : kMinReloadInterval;
    reload_requested_.wait_for(lock, stop_token, options_.repair_interval / 10, needs_reload);
  }
}

void PlacementTracker::synchronize_log() {
  const PlacementRegister::Snapshot snapshot = register_.load_value();
  const auto parse_log = [&](const std::string& encoded) -> std::shared_ptr<const PlacementLog> {
    const auto log = std::make_shared<PlacementLog>(encoded);
    log->reuse_stripes(*get_view()->placement);
    return log;
  };
  auto placement = parse_log(snapshot.value);
  std::unique_lock lock(mutex_);
  if (placement->get_version() < view_->placement->get_version()) return;
  // An unchanged log keeps its cached stripes.
  publish_view(placement->get_version() == view_->placement->get_version() ? view_->placement : placement);
  const std::vector<PlacementEvent> events = propose_events(*placement);
  if (events.empty() || (placement->get_version() > 0 && !is_log_writer())) return;
  lock.unlock();
  if (placement->get_topology().size() > kMaxStripeWidth && Clock::now() < next_change_time_) return;
  next_change_time_ = Clock::now() + kMinChangeInterval;

  const std::string extended = placement->encode_extended(events);
  if (!register_.compare_and_swap(snapshot.version, extended)) return;
  placement = parse_log(extended);
  spdlog::info("storage placement changed: version={} node_count={}", placement->get_version(),
               placement->get_topology().size());
  lock.lock();
  publish_view(placement);
}

void PlacementTracker::publish_view(std::shared_ptr<const PlacementLog> placement) {
  PlacementView view{.placement = std::move(placement),
                     .recovery_count = recovery_count_,
                     .latest_recoveries = latest_recoveries_};
  for (const StorageMember& member : members_) {
    if (member.is_healthy && !member.is_drained) view.healthy_nodes.insert(member.node);
    if (member.is_drained) view.drained_nodes.insert(member.node);
    if (member.is_removed) view.removed_nodes.push_back(member.node);
  }
  view.cluster_size = members_.size() - view.removed_nodes.size();
  view.is_settled = view.cluster_size > 0 && propose_events(*view.placement).empty();
  view.is_writable =
      view.cluster_size > 0 &&
      view.placement->get_topology().size() > count_tolerated_losses(view.cluster_size) &&
      view.placement->get_topology().size() >=
          std::clamp<std::size_t>(std::ranges::count_if(members_, is_active), 1, kMaxStripeWidth);
  view_ = std::make_shared<PlacementView>(std::move(view));
  reload_requested_.notify_one();
}

std::vector<PlacementEvent> PlacementTracker::propose_events(const PlacementLog& placement) const {
  const Topology& current = placement.get_topology();
  const auto member_count = std::ranges::count(members_, false, &StorageMember::is_removed);
  const bool has_pending_removal = std::ranges::any_of(members_, is_draining);
  // The disks of a few nodes cannot take the fragments of a large cluster.
  const bool can_replace = 2 * std::ranges::count_if(members_, is_active) > member_count ||
                           (has_pending_removal && member_count <= kMaxSmallClusterSize);
  const std::chrono::milliseconds delay =
      has_pending_removal ? std::min(options_.replacement_delay, kReplacementDelayDuringRemoval)
                          : options_.replacement_delay;
  const auto stores_fragments = [&](const StorageMember& member) {
    if (member.is_healthy) return true;
    if (!current.contains(member.node)) return !placement.has_ever_joined(member.node);
    return !can_replace || Clock::now() - unhealthy_since_.at(member.node) < delay;
  };
  Topology desired;
  Topology suspended;
  for (const StorageMember& member : members_) {
    if (!member.is_removed)
      (stores_fragments(member) ? desired : suspended)[member.node] =
          make_failure_domains(member.zone, member.host);
  }

  std::vector<PlacementEvent> events;
  if (desired.empty()) return events;
  if (placement.get_layout(placement.get_version()) != StripeLayout::kByLossModel)
    events.push_back({.kind = PlacementEvent::Kind::kAdoptLossModel});
  add_events(PlacementEvent::Kind::kJoin, current, desired, events);
  add_events(PlacementEvent::Kind::kSuspend, placement.get_suspended_nodes(), suspended, events);
  for (const Topology* nodes : {&current, &placement.get_suspended_nodes()}) {
    for (const auto& [node, domains] : *nodes) {
      if (!desired.contains(node) && !suspended.contains(node))
        events.push_back({.kind = PlacementEvent::Kind::kLeave, .node = node});
    }
  }
  return events;
}

bool PlacementTracker::is_log_writer() const {
  return std::ranges::none_of(
      members_, [&](const StorageMember& member) { return is_active(member) && member.node < node_; });
}

}  // namespace dfamin::storage
