#include "storage/placement_tracker.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "storage/loss_model.h"
#include "storage/placement_change.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

constexpr Clock::duration kMinReloadInterval = 50ms;
constexpr std::chrono::milliseconds kMaxReloadInterval = 1s;
constexpr Clock::duration kMaxRetryInterval = 3s;
/// Replaying the log is quadratic in its versions, so the nodes of a large cluster join in batches.
constexpr Clock::duration kMinChangeInterval = 500ms;
constexpr std::chrono::milliseconds kSpaceProbeTimeout = 1s;

bool is_active(const StorageMember& member) { return member.is_healthy && !member.is_removed; }

}  // namespace

PlacementTracker::PlacementTracker(Transport& transport, const StorageOptions& options,
                                   PlacementRegister& placement_register)
    : transport_(transport),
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

void PlacementTracker::set_former_placements(FormerPlacementsByJob placements) {
  const std::scoped_lock lock(mutex_);
  if (placements == former_placements_) return;
  former_placements_ = std::move(placements);
  publish_view(parse_log(encoded_log_));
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
    backoff = needs_reload() ? std::min<Clock::duration>(2 * backoff, kMaxRetryInterval) : kMinReloadInterval;
    reload_requested_.wait_for(lock, stop_token, std::min(options_.repair_interval / 10, kMaxReloadInterval),
                               needs_reload);
  }
}

void PlacementTracker::synchronize_log() {
  const PlacementRegister::Snapshot snapshot = register_.load_value();
  std::unique_lock lock(mutex_);
  // An unchanged log keeps its cached stripes.
  const auto placement = snapshot.value == encoded_log_ ? view_->placement : parse_log(snapshot.value);
  if (placement->get_version() < view_->placement->get_version()) return;
  if (std::exchange(encoded_log_, snapshot.value) != snapshot.value) due_time_ = Clock::time_point::max();
  publish_view(placement);
  std::vector<PlacementEvent> events = list_due_events(*placement);
  due_time_ = events.empty() ? Clock::time_point::max() : std::min(due_time_, Clock::now());
  const Clock::duration due_duration = events.empty() ? Clock::duration() : Clock::now() - due_time_;
  if (placement->get_version() > 0 && due_duration < get_takeover_delay()) return;
  const std::shared_ptr<const PlacementView> view = view_;
  lock.unlock();
  if (placement->get_topology().size() > kMaxStripeWidth && Clock::now() < next_change_time_) return;
  probe_space(*view, events);
  if (events.empty()) return;
  next_change_time_ = Clock::now() + kMinChangeInterval;

  const std::string extended = placement->encode_extended(events);
  if (!register_.compare_and_swap(snapshot.version, extended)) return;
  lock.lock();
  const auto extended_placement = parse_log(encoded_log_ = extended);
  publish_view(extended_placement);
  lock.unlock();
  spdlog::info("storage placement changed: version={} node_count={}", extended_placement->get_version(),
               extended_placement->get_topology().size());
}

std::shared_ptr<const PlacementLog> PlacementTracker::parse_log(const std::string& encoded) const {
  const auto log = std::make_shared<PlacementLog>(encoded, former_placements_);
  log->reuse_stripes(*view_->placement);
  return log;
}

void PlacementTracker::probe_space(const PlacementView& view, std::vector<PlacementEvent>& events) {
  const Roster& roster = view.placement->get_roster();
  if (roster.suspended_nodes.empty() &&
      std::ranges::count(events, PlacementEvent::Kind::kSuspend, &PlacementEvent::kind) == 0)
    return;
  if (events.empty() && (roster.full_nodes.empty() || Clock::now() < next_space_probe_time_)) return;
  next_space_probe_time_ = Clock::now() + options_.repair_interval;
  std::map<NodeId, std::future<Bytes>> calls;
  for (const NodeId node : view.healthy_nodes)
    calls[node] = transport_.call_method(node, Lane::kBulk, kProbeSpace, {}, kSpaceProbeTimeout);
  const Clock::time_point deadline = Clock::now() + kSpaceProbeTimeout;
  std::map<NodeId, bool> has_space;
  for (auto& [node, reply] : calls) {
    try {
      if (reply.wait_until(deadline) == std::future_status::ready) has_space[node] = !reply.get().empty();
    } catch (const UnavailableError& error) {
      spdlog::debug("probe of disk space failed: peer={} error={}", node, error.what());
    }
  }
  add_space_events(roster, has_space, events);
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
  view.cluster_size = std::ranges::count_if(members_, &StorageMember::is_member);
  view.is_settled = view.cluster_size > 0 && list_due_events(*view.placement).empty();
  const Roster& roster = view.placement->get_roster();
  const std::size_t logged_count = roster.topology.size() + roster.suspended_nodes.size();
  view.is_writable =
      view.cluster_size > 0 && logged_count > count_tolerated_losses(view.cluster_size) &&
      logged_count >= std::clamp<std::size_t>(std::ranges::count_if(members_, is_active), 1, kMaxStripeWidth);
  // In the stripes of an earlier layout, the quorum of a large cluster can be below a tolerated loss.
  if (logged_count > kMaxStripeWidth)
    view.is_writable &= view.placement->get_layout(view.placement->get_version()) == kCurrentLayout;
  view_ = std::make_shared<PlacementView>(std::move(view));
  reload_requested_.notify_one();
}

std::vector<PlacementEvent> PlacementTracker::list_due_events(const PlacementLog& placement) const {
  const auto get_downtime = [&](NodeId node) { return Clock::now() - unhealthy_since_.at(node); };
  return propose_events(placement, members_, get_downtime, options_.replacement_delay);
}

/// The number of writers doubles with each interval, so that few compete, and all have tried within 30 s.
Clock::duration PlacementTracker::get_takeover_delay() const {
  const std::size_t rank = std::ranges::count_if(members_, [&](const StorageMember& member) {
    return is_active(member) && member.node < transport_.get_node_id();
  });
  return kMaxRetryInterval * static_cast<int>(std::bit_width(rank));
}

}  // namespace dfamin::storage
