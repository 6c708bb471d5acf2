#include "cluster/membership/registration.h"

#include <absl/random/random.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "cluster/membership/records.h"
#include "config/formation_record.h"
#include "etcd/client/etcd_gateway.h"

namespace dfamin {
namespace {

/// A registration takes a TLS handshake and two writes.
constexpr std::chrono::milliseconds kRegistrationInterval{8};
/// JSON readers that use doubles represent smaller integers exactly.
constexpr std::uint64_t kIncarnationLimit = std::uint64_t{1} << 53;

/// A node takes part in one history at a time, so no other history has a key of it with a later time.
std::string make_registration_key(NodeId node_id, const std::string& previous_key) {
  const std::int64_t previous_time =
      previous_key.empty() ? 0 : std::stoll(previous_key.substr(previous_key.rfind('/') + 1));
  return fmt::format("cluster/v1/registered/{}/{:020}", node_id,
                     std::max(absl::ToUnixMillis(absl::Now()), previous_time + 1));
}

}  // namespace

Registration::Registration(const NodeConfig& config, EtcdClient& etcd, const Observable<ClusterView>& views)
    : config_(config),
      etcd_(etcd),
      views_(views),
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
    if (!is_turn_to_register(*view)) return;
    register_node();
  }
  lease_deadline_ = Clock::now() + config_.failure_timeout;
}

/// Nodes that start together take turns in the order of IDs, so that etcd keeps up with the lease renewals.
bool Registration::is_turn_to_register(const ClusterView& view) {
  if (view.revision == 0) return false;
  const auto now = Clock::now();
  if (!turn_time_) {
    // After a full restart, the view still shows the previous processes as alive.
    const NodeId rank = registration_revision_ == 0
                            ? node_.address.id
                            : std::count_if(view.nodes.begin(), view.nodes.lower_bound(node_.address.id),
                                            [](const auto& entry) { return !entry.second.has_lease(); });
    turn_time_ = now + rank * kRegistrationInterval;
  }
  if (now < *turn_time_) return false;
  turn_time_.reset();
  return true;
}

void Registration::register_node() {
  const LeaseId lease = etcd_.grant_lease(config_.failure_timeout);
  record_formation(config_);
  const NodeId node_id = node_.address.id;
  const std::string previous_key = etcd_.get_gateway().get_required_key();
  const std::string key = make_registration_key(node_id, previous_key);
  Transaction registration{
      .on_success = {make_get(kCoordinatorKey), make_delete(make_node_key(kPendingPrefix, node_id)),
                     make_put(make_node_key(kNodePrefix, node_id), nlohmann::json(node_).dump()),
                     make_put(make_node_key(get_lease_prefix(node_.version), node_id), "", lease),
                     make_put(key, "")},
      .needs_confirmation = false};
  if (!previous_key.empty()) registration.on_success.push_back(make_delete(previous_key));
  const TransactionResult result = etcd_.commit_transaction(registration);
  etcd_.get_gateway().set_required_key(key);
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
