#include "storage/repairer.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "storage/inventory.h"
#include "storage/loss_model.h"

namespace dfamin::storage {
namespace {

constexpr std::size_t kMaxConcurrentCallCount = 8;
/// Each notification costs its receiver a pass, so a node that serves a job sends them less often.
constexpr int kTicksPerBusyNotification = 3;
/// Replaying every version of a longer log costs more than a comparison with all nodes.
constexpr std::uint32_t kMaxReplayedVersionCount = 64;

/// Adds the present and former holders of the stripes of `version` in which `node` has a slot.
void add_stripe_peers(const PlacementLog& placement, std::uint32_t version, NodeId node,
                      std::set<NodeId>& peers) {
  for (const Stripe& stripe : placement.get_stripes(version)) {
    if (std::ranges::none_of(stripe.slots, [&](const auto& holders) { return holders.back() == node; }))
      continue;
    for (const std::vector<NodeId>& holders : stripe.slots) peers.insert(holders.begin(), holders.end());
  }
}

/// Whether a write with `placement` can have chosen the slots of `segment`. One with a diverged log may not.
bool fits_placement(const PlacementLog& placement, const SegmentRef& segment) {
  const Locator locator = get_locator(segment);
  const Stripe* const stripe = placement.find_stripe(locator.placement_version, locator.stripe_index);
  return stripe != nullptr && locator.preferred_slots >> stripe->width == 0;
}

}  // namespace

Repairer::Repairer(StorageNode& node)
    : node_(node), task_("storage repair", get_tick_interval(), [this] { run_tick(); }) {
  node_.transport.register_handler(kRequestRepair, [this](NodeId, const Bytes&, const Responder& responder) {
    ++request_count_;
    responder.send_reply({});
  });
}

Repairer::~Repairer() {
  node_.transport.unregister_handler(kRequestRepair);
  session_.abort_source.request_stop();
}

void Repairer::report_status(StorageStatus& status) const {
  const std::shared_ptr<const PlacementView> view = node_.tracker.get_view();
  // Read before the triggers, which then include the corruption that the scrub has found.
  const bool has_scrubbed = has_refreshed_index_ && !node_.disk.has_unverified_fragments();
  const Triggers triggers = get_triggers(*view);
  status.missing_fragment_count = missing_count_;
  status.repaired_fragment_count = repaired_count_;
  const std::scoped_lock lock(mutex_);
  for (const auto& [job_id, count] : unrecoverable_counts_) {
    if (unreadable_jobs_.contains(job_id)) status.unrecoverable_fragment_count += count;
  }
  const bool is_repaired = view->is_settled && outcome_.completed_triggers == triggers &&
                           !node_.writer.has_outdated_writes(triggers.placement_version);
  status.redundancy_obstacle = status.disk_error.empty() ? find_obstacle(*view, is_repaired, has_scrubbed)
                                                         : "the disk fails: " + status.disk_error;
  status.is_fully_redundant = status.redundancy_obstacle.empty();
  if (is_repaired && !outcome_.awaits_silent_peer) status.drained_nodes = view->removed_nodes;
}

std::string Repairer::find_obstacle(const PlacementView& view, bool is_repaired, bool has_scrubbed) const {
  const auto is_healthy = [&](const auto& node) { return view.healthy_nodes.contains(node.first); };
  if (std::string error = node_.disk.get_directory_error(); !error.empty()) return error;
  if (!tick_error_.empty()) return "the repair fails: " + tick_error_;
  if (!unreadable_jobs_.empty()) return "a job is unreadable";
  if (!view.is_settled) return "fragments are being reassigned";
  if (!view.placement->get_roster().suspended_nodes.empty() ||
      !std::ranges::all_of(view.placement->get_topology(), is_healthy))
    return "fragments are assigned to nodes that are down";
  if (!outcome_.silent_peers.empty()) {
    return fmt::format(
        "node {} does not answer the comparison of fragments; if this lasts, check its firewall and its disk",
        *outcome_.silent_peers.begin());
  }
  if (space_limit_ == SpaceLimit::kDiskReserve) return "the disk is full, and lacks fragments";
  if (space_limit_ == SpaceLimit::kMinFreeShare)
    return "the disk is too full to substitute for a node that is down";
  if (space_limit_ == SpaceLimit::kJobReserve)
    return "the disk is too full for both the repair and the accepted jobs; wait for them, or add disk space";
  if (!is_repaired) return "fragments are being compared and rebuilt";
  if (outcome_.has_endangered_segment) return "a segment has too few fragments for a tolerated loss";
  if (!has_scrubbed) return "stored fragments are being verified";
  if (!wide_copy_obstacle_.empty()) return wide_copy_obstacle_;
  return node_.writer.has_undelivered_fragments() ? "fragments of recent writes are in flight" : "";
}

void Repairer::set_unreadable_jobs(std::set<std::uint64_t> job_ids) {
  const std::scoped_lock lock(mutex_);
  unreadable_jobs_ = std::move(job_ids);
}

void Repairer::set_wide_copy_obstacle(std::string obstacle) {
  const std::scoped_lock lock(mutex_);
  wide_copy_obstacle_ = std::move(obstacle);
}

bool Repairer::is_job_unreadable(std::uint64_t job_id) const {
  const std::scoped_lock lock(mutex_);
  return unreadable_jobs_.contains(job_id);
}

Repairer::Triggers Repairer::get_triggers(const PlacementView& view) const {
  return {view.placement->get_version(), node_.disk.get_corrupt_count(), request_count_, view.recovery_count};
}

void Repairer::publish_outcome(PassOutcome outcome) {
  const std::scoped_lock lock(mutex_);
  outcome_ = std::move(outcome);
}

void Repairer::set_tick_error(std::string error) {
  const std::scoped_lock lock(mutex_);
  tick_error_ = std::move(error);
}

std::map<NodeId, Bytes> Repairer::call_peers(const std::set<NodeId>& peers, MethodId method,
                                             const std::function<Bytes(NodeId)>& make_request) {
  std::map<NodeId, Bytes> replies;
  std::deque<std::pair<NodeId, std::future<Bytes>>> calls;
  for (auto peer = peers.begin(); peer != peers.end() || !calls.empty(); calls.pop_front()) {
    for (; peer != peers.end() && calls.size() < kMaxConcurrentCallCount; ++peer) {
      calls.emplace_back(*peer, node_.transport.call_method(*peer, Lane::kBulk, method, make_request(*peer),
                                                            node_.options.operation_timeout / 2));
    }
    auto& [node, reply] = calls.front();
    while (reply.wait_for(kPollInterval) != std::future_status::ready) session_.throw_if_aborted();
    try {
      replies.emplace(node, reply.get());
    } catch (const UnavailableError& error) {
      spdlog::debug("repair call failed: peer={} error={}", node, error.what());
    }
  }
  return replies;
}

void Repairer::run_tick() {
  const std::shared_ptr<const PlacementView> view = node_.tracker.get_view();
  if (view->placement->get_version() == 0 || view->cluster_size == 0) return;
  try {
    node_.disk.refresh_index();
    has_refreshed_index_ = true;
    start_scrub_if_due();
    std::exception_ptr repair_error;
    try {
      if (!node_.is_busy() || Clock::now() >= next_notification_time_) notify_lagging_nodes(*view);
      if (Clock::now() >= next_pass_time_ || outcome_.completed_triggers != get_triggers(*view) ||
          !outcome_.silent_peers.empty())
        run_pass(*view);
    } catch (const std::exception&) {
      repair_error = std::current_exception();
    }
    // The scrub only reads, so it also works on a disk that takes no repair.
    scrub_until(Clock::now() + get_tick_interval());
    if (repair_error) std::rethrow_exception(repair_error);
    set_tick_error({});
  } catch (const AbortedError&) {
    // The service is shutting down, which is not worth a warning.
  } catch (const std::exception& error) {
    set_tick_error(error.what());
    throw;
  }
}

void Repairer::notify_lagging_nodes(const PlacementView& view) {
  next_notification_time_ = Clock::now() + kTicksPerBusyNotification * get_tick_interval();
  const std::map<NodeId, std::uint64_t> lagging_nodes = node_.writer.collect_lagging_nodes(*view.placement);
  std::set<NodeId> peers;
  for (const auto& [node, version] : lagging_nodes) {
    if (!view.placement->get_topology().contains(node)) {
      node_.writer.clear_lagging_node(node, version);
    } else if (view.healthy_nodes.contains(node)) {
      peers.insert(node);
    }
  }
  for (const auto& reply : call_peers(peers, kRequestRepair, [](NodeId) { return Bytes(); })) {
    node_.writer.clear_lagging_node(reply.first, lagging_nodes.at(reply.first));
  }
}

void Repairer::run_pass(const PlacementView& view) {
  const Triggers triggers = get_triggers(view);
  next_pass_time_ = Clock::now() + node_.options.repair_interval;
  std::set<FragmentId> missing_fragments;
  add_unchecked_peers(view, triggers);
  PassOutcome outcome = find_missing_fragments(view, missing_fragments);
  outcome.awaits_silent_peer = update_silence_times(outcome.silent_peers);
  if (outcome_.completed_triggers != triggers || outcome_.silent_peers != outcome.silent_peers)
    unrecoverable_fragments_.clear();
  // Keeps the unrecoverable fragments that are still missing, and does not try those again.
  std::erase_if(unrecoverable_fragments_,
                [&](const FragmentId& fragment) { return missing_fragments.erase(fragment) == 0; });
  if (!missing_fragments.empty()) publish_outcome(outcome);

  session_.silent_nodes = outcome.silent_peers;
  free_moved_fragments(view);
  rebuild_fragments(view, missing_fragments);
  count_unrecoverable_fragments();
  if (missing_count_ == 0) {
    unchecked_peers_ = outcome.silent_peers;
    outcome.completed_triggers = triggers;
    publish_outcome(std::move(outcome));
  }
  if (missing_count_ < missing_fragments.size()) {
    spdlog::info("storage repair pass finished: repaired_count={} missing_count={}", repaired_count_.load(),
                 missing_count_.load());
  }
}

bool Repairer::update_silence_times(const std::set<NodeId>& silent_peers) {
  std::erase_if(silent_since_, [&](const auto& entry) { return !silent_peers.contains(entry.first); });
  for (const NodeId peer : silent_peers) silent_since_.try_emplace(peer, Clock::now());
  return std::ranges::any_of(silent_since_, [&](const auto& entry) {
    return Clock::now() - entry.second < node_.options.operation_timeout / 2;
  });
}

void Repairer::rebuild_fragments(const PlacementView& view, const std::set<FragmentId>& fragments) {
  const Roster& roster = view.placement->get_roster();
  space_limit_ = SpaceLimit::kNone;
  missing_count_ = fragments.size();
  auto fragment = fragments.upper_bound(last_failed_fragment_);
  for (std::size_t count = 0; count < fragments.size(); ++count, ++fragment) {
    if (fragment == fragments.end()) fragment = fragments.begin();
    const Clock::time_point start_time = Clock::now();
    const bool is_lacking = node_.disk.lacks_fragment(*fragment);
    const std::vector<FragmentHolders> locations =
        locate_fragments(view.placement->get_job_log(fragment->job_id), fragment->segment);
    const FragmentHolders& location =
        *std::ranges::find(locations, fragment->index, &FragmentHolders::fragment_index);
    // A replacement must be complete before the next machine is destroyed.
    const bool is_urgent = std::ranges::any_of(
        location.absent_holders, [&](NodeId node) { return roster.retired_nodes.contains(node); });
    const SpaceLimit limit =
        is_lacking ? find_space_limit(view, fragment->segment, location) : SpaceLimit::kNone;
    if (limit != SpaceLimit::kNone) {
      space_limit_ = limit;
    } else if (!is_lacking || rebuild_fragment(*fragment, is_urgent)) {
      --missing_count_;
    } else if (Clock::now() - start_time > node_.options.operation_timeout / 4) {
      // Each further fragment might wait as long. The next pass finds the silent peer, and reads around it.
      last_failed_fragment_ = *fragment;
      return;
    }
  }
}

Repairer::SpaceLimit Repairer::find_space_limit(const PlacementView& view, const SegmentRef& segment,
                                                const FragmentHolders& location) const {
  const std::uint64_t size = get_record_size(segment);
  if (node_.disk.get_free_bytes() < size) return SpaceLimit::kDiskReserve;
  // Admission has counted the fragments that a write gives to its holders.
  if (location.holders.size() == 1 && location.fragment_index < get_locator(segment).fragment_count)
    return SpaceLimit::kNone;
  if (!node_.disk.keeps_job_reserve(size)) return SpaceLimit::kJobReserve;
  const Roster& roster = view.placement->get_roster();
  const bool awaits_return =
      !roster.is_evacuation && std::ranges::any_of(location.absent_holders, [&](NodeId node) {
        return roster.suspended_nodes.contains(node);
      });
  return awaits_return && !node_.disk.keeps_free_share(size, node_.options.min_free_disk_share)
             ? SpaceLimit::kMinFreeShare
             : SpaceLimit::kNone;
}

void Repairer::free_moved_fragments(const PlacementView& view) {
  const std::map<NodeId, Bytes> requests = node_.handover.make_requests(view);
  std::set<NodeId> holders;
  for (const auto& request : requests) {
    if (!session_.silent_nodes.contains(request.first)) holders.insert(request.first);
  }
  const std::size_t freed_count = node_.handover.delete_confirmed_fragments(
      view, call_peers(holders, kConfirmFragments, [&](NodeId node) { return requests.at(node); }));
  if (freed_count > 0) spdlog::info("freed fragments that have moved: freed_count={}", freed_count);
}

void Repairer::count_unrecoverable_fragments() {
  const std::scoped_lock lock(mutex_);
  unrecoverable_counts_.clear();
  for (const FragmentId& fragment : unrecoverable_fragments_) ++unrecoverable_counts_[fragment.job_id];
}

/// The peers of all versions can be the whole cluster, so another node's recovery adds only that node.
void Repairer::add_unchecked_peers(const PlacementView& view, const Triggers& triggers) {
  Triggers previous = std::exchange(started_triggers_, triggers);
  if (previous == triggers) return;
  std::set<NodeId> peers;
  if (view.placement->get_version() > kMaxReplayedVersionCount) {
    peers.insert(view.healthy_nodes.begin(), view.healthy_nodes.end());
  } else {
    for (std::uint32_t version = 1; version <= view.placement->get_version(); ++version)
      add_stripe_peers(*view.placement, version, node_.transport.get_node_id(), peers);
  }
  const std::uint64_t known_recovery_count = std::exchange(previous.recovery_count, triggers.recovery_count);
  if (previous != triggers) return unchecked_peers_.merge(peers);
  for (const auto& [node, recovery_count] : view.latest_recoveries) {
    if (recovery_count <= known_recovery_count) continue;
    if (node == node_.transport.get_node_id()) return unchecked_peers_.merge(peers);
    if (peers.contains(node)) unchecked_peers_.insert(node);
  }
}

Repairer::PassOutcome Repairer::find_missing_fragments(const PlacementView& view,
                                                       std::set<FragmentId>& missing_fragments) {
  const NodeId self = node_.transport.get_node_id();
  const PlacementLog& placement = *view.placement;
  const std::vector<FragmentId> known_fragments = node_.disk.list_fragments();
  const Inventory inventory(placement, known_fragments);

  // Nothing is written to earlier versions, so their other peers need no periodic comparison.
  std::set<NodeId> peers = inventory.list_holders();
  add_stripe_peers(placement, placement.get_version(), self, peers);
  peers.insert(unchecked_peers_.begin(), unchecked_peers_.end());
  std::erase_if(peers, [&](NodeId peer) { return peer == self || !view.healthy_nodes.contains(peer); });
  std::map<NodeId, Bytes> replies =
      call_peers(peers, kCompareInventory, [&](NodeId peer) { return inventory.make_request(peer); });

  std::set<FragmentId> segments;
  const auto add_segments = [&](std::span<const FragmentId> fragments) {
    for (const FragmentId& fragment : fragments) segments.insert({fragment.job_id, fragment.segment});
  };
  add_segments(known_fragments);
  for (auto& reply : replies) add_segments(std::move(reply.second).reinterpret_as<FragmentId>());
  PassOutcome outcome;
  const LossModel loss_model(placement.get_topology(), placement.get_roster().suspended_nodes,
                             kCurrentLayout);
  for (FragmentId fragment : segments) {
    const PlacementLog& job_log = placement.get_job_log(fragment.job_id);
    const std::vector<FragmentHolders> locations = locate_fragments(job_log, fragment.segment);
    // One holder suffices for this check.
    if (const std::vector<NodeId> holders = list_running_holders(placement, locations);
        !holders.empty() && holders.front() == self && fits_placement(job_log, fragment.segment)) {
      outcome.has_endangered_segment |=
          !loss_model.survives_each_loss(holders, get_locator(fragment.segment).data_count);
    }
    for (const FragmentHolders& location : locations) {
      fragment.index = location.fragment_index;
      if (location.holders.back() == self && node_.disk.lacks_fragment(fragment))
        missing_fragments.insert(fragment);
    }
  }
  std::erase_if(peers, [&](NodeId peer) { return replies.contains(peer); });
  outcome.silent_peers = std::move(peers);
  return outcome;
}

bool Repairer::rebuild_fragment(const FragmentId& fragment, bool is_urgent) {
  // The calls and the fsync of a small segment cost more than its bytes.
  throttle_.wait_for_transfer(session_, std::max(fragment.segment.size, kMaxSmallSegmentSize), is_urgent);
  Bytes record;
  try {
    record = make_record(fragment, node_.reader.recover_fragment(session_, fragment).bytes);
  } catch (const InsufficientFragmentsError&) {
    unrecoverable_fragments_.insert(fragment);
    return true;
  } catch (const UnavailableError& error) {
    spdlog::debug("fragment is not rebuilt yet: {}", error.what());
    return false;
  }
  node_.disk.append_records(fragment.get_group(), {&record, 1});
  ++repaired_count_;
  return true;
}

void Repairer::start_scrub_if_due() {
  if (unscrubbed_fragments_.empty() && Clock::now() >= next_scrub_time_) {
    node_.disk.evict_packs();
    for (const bool is_wide : {true, false})
      std::ranges::copy(node_.disk.list_fragments(is_wide), std::back_inserter(unscrubbed_fragments_));
    next_scrub_time_ = Clock::now() + node_.options.scrub_interval;
  }
}

void Repairer::scrub_until(Clock::time_point deadline) {
  while (Clock::now() < deadline) {
    const std::optional<FragmentId> unverified = node_.disk.find_unverified_fragment();
    if (!unverified && unscrubbed_fragments_.empty()) return;
    const FragmentId fragment = unverified ? *unverified : unscrubbed_fragments_.back();
    const std::uint64_t size = get_fragment_size(fragment);
    Bytes payload;
    if (node_.disk.read_range({fragment, 0, size}, payload)) throttle_.wait_for_transfer(session_, size);
    if (!unverified) unscrubbed_fragments_.pop_back();
  }
}

}  // namespace dfamin::storage
