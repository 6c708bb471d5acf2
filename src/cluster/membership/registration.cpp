#include "cluster/membership/registration.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "cluster/membership/records.h"
#include "config/formation_record.h"
#include "config/node_files.h"
#include "etcd/supervisor/local_member.h"

namespace dfamin {
namespace {

/// A registration takes a TLS handshake and two writes.
constexpr std::chrono::milliseconds kRegistrationInterval{8};
constexpr std::chrono::milliseconds kSlowRegistrationInterval = 5 * kRegistrationInterval;
constexpr std::ptrdiff_t kMaxConcurrentRegistrationCount = 24;
/// JSON readers that use doubles represent smaller integers exactly.
constexpr std::uint64_t kIncarnationLimit = std::uint64_t{1} << 53;

}  // namespace

void expect_registrations(EtcdClient& etcd, const NodeConfig& config, const std::set<NodeId>& node_ids) {
  const LeaseId lease =
      etcd.grant_lease(2 * config.failure_timeout + std::chrono::ceil<std::chrono::seconds>(
                                                        kSlowRegistrationInterval * std::ssize(node_ids)));
  etcd.commit_transaction(
      {.on_success = {make_put(kRegisteringKey, nlohmann::json(node_ids).dump(), lease)}});
}

Registration::Registration(const NodeConfig& config, EtcdClient& etcd, const Observable<ClusterView>& views,
                           Transport& transport)
    : config_(config),
      etcd_(etcd),
      views_(views),
      transport_(transport),
      node_{config.address,
            config.zone,
            config.thread_count,
            config.memory_limit_bytes,
            absl::Uniform<std::uint64_t>(absl::BitGen(), 1, kIncarnationLimit),
            config.program_version} {}

void Registration::renew_or_register() {
  const auto view = views_.get_value();
  const auto self = view->nodes.find(node_.address.id);
  if (is_withdrawn_ ||
      (view->is_drained(node_.address.id) && (self == view->nodes.end() || !self->second.voter))) {
    lease_deadline_.store({});
    if (const LeaseId lease = lease_.exchange(0)) etcd_.revoke_lease(lease, get_renewal_interval());
    return;
  }
  // etcd 3.4 can acknowledge the renewal of a lease that it has revoked.
  const bool is_revoked =
      view->revision >= registration_revision_ && (self == view->nodes.end() || !self->second.has_lease());
  const auto renewal_time = lease_deadline_.load() - config_.failure_timeout + get_renewal_interval();
  if (lease_ != 0 && !is_revoked && Clock::now() < renewal_time) return;
  if (lease_ != 0 && (is_revoked || !etcd_.renew_lease(lease_, get_renewal_interval()))) {
    spdlog::warn("the lease of node {} has expired; registering again", node_.address.id);
    lease_ = 0;
    lease_deadline_.store({});
  }
  if (lease_ == 0) {
    if (!is_turn_to_register(*view) || may_hide_rollback(*view)) return;
    register_node();
  }
  lease_deadline_ = Clock::now() + config_.failure_timeout;
}

/// Nodes that start together take turns in the order of IDs, so that etcd keeps up with the lease renewals.
bool Registration::is_turn_to_register(const ClusterView& view) {
  if (view.revision == 0) return false;
  const auto now = Clock::now();
  if (!turn_time_) {
    const bool is_rebuilt = view.count_registering_nodes() > 0;
    const auto is_waiting = [&](const auto& entry) {
      return is_rebuilt ? entry.second.registering : !entry.second.has_lease();
    };
    // After a full restart, the view still shows the previous processes as alive.
    const NodeId rank =
        registration_revision_ == 0 && !is_rebuilt
            ? node_.address.id
            : std::count_if(view.nodes.begin(), view.nodes.lower_bound(node_.address.id), is_waiting);
    turn_time_ = now + rank * kRegistrationInterval;
  }
  if (now < *turn_time_ || !has_turn_after_rebuild(view, now)) return false;
  rebuild_turn_time_ = Clock::time_point::max();
  turn_time_.reset();
  return true;
}

/// A rebuilt etcd has one member at first, which also relays the view to all nodes. So a node waits until
/// most earlier ones have registered, or would have at a fifth of the usual rate.
bool Registration::has_turn_after_rebuild(const ClusterView& view, Clock::time_point now) {
  if (registration_revision_ != 0) return true;
  const std::ptrdiff_t waiting_count =
      std::count_if(view.nodes.begin(), view.nodes.lower_bound(node_.address.id),
                    [](const auto& entry) { return entry.second.registering; });
  rebuild_turn_time_ = std::min(rebuild_turn_time_, now + (waiting_count - kMaxConcurrentRegistrationCount) *
                                                              kSlowRegistrationInterval);
  return now >= rebuild_turn_time_;
}

/// An etcd that lacks the ID of an added node has lost writes, and refuses jobs until that node registers. So
/// an empty node waits while other nodes that etcd lacks may hold the later history.
bool Registration::may_hide_rollback(const ClusterView& view) {
  const auto is_lost_addition = [&](const NodeAddress& node) {
    return node.id >= config_.initial_hosts.size() && !view.has_node_id(node.id);
  };
  if (config_.initial_hosts.empty() || !is_lost_addition(node_.address) ||
      !find_newest_log_file(NodeFiles(config_).etcd_directory).empty())
    return false;
  std::vector<NodeAddress> seeds;
  std::vector<NodeId> node_ids;
  for (const NodeAddress& seed : config_.seeds) {
    if (seed.id == node_.address.id || !is_lost_addition(seed)) continue;
    seeds.push_back(seed);
    node_ids.push_back(seed.id);
  }
  for (const VoterReport& report : fetch_voter_reports(transport_, seeds)) {
    if (report.disk == DiskState::kEmpty) std::erase(node_ids, report.node_id);
  }
  if (std::exchange(logged_node_ids_, node_ids) != node_ids && !node_ids.empty()) {
    spdlog::warn(
        "node {} does not register: as after a rollback, etcd knows neither it nor the nodes {}, which may "
        "hold later jobs; start them, or discard each with `dfamin cluster remove ID --accept-data-loss`",
        node_.address.id, fmt::join(node_ids, ", "));
  }
  return !node_ids.empty();
}

void Registration::register_node() {
  const LeaseId lease = etcd_.grant_lease(config_.failure_timeout);
  record_formation(config_);
  const NodeId node_id = node_.address.id;
  const Transaction registration{
      .on_success = {make_get(kCoordinatorKey), make_delete(make_node_key(kPendingPrefix, node_id)),
                     make_put(make_node_key(kNodePrefix, node_id), nlohmann::json(node_).dump()),
                     make_put(make_node_key(get_lease_prefix(node_.version), node_id), "", lease)},
      .needs_confirmation = false};
  const TransactionResult result = etcd_.commit_transaction(registration);
  registration_revision_ = result.revision;
  lease_ = lease;
  spdlog::info("node {} registered at revision {}", node_id, result.revision);
  // A term of this node's previous process would otherwise last until its lease expires.
  for (const KeyValue& coordinator : result.entries.front()) {
    if (coordinator.value == std::to_string(node_id))
      etcd_.revoke_lease(coordinator.lease, get_renewal_interval());
  }
}

}  // namespace dfamin
