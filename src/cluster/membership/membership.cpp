#include "cluster/membership/membership.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include "base/clock.h"
#include "cluster/membership/election.h"
#include "cluster/membership/fork_detector.h"
#include "cluster/membership/metadata_mirror.h"
#include "cluster/membership/records.h"
#include "cluster/membership/retirement.h"
#include "cluster/membership/upgrade.h"
#include "cluster/membership/voter_discovery.h"
#include "cluster/membership/voter_manager.h"
#include "etcd/client/etcd_gateway.h"
#include "etcd/supervisor/etcd_supervisor.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kLeaseCheckInterval = 100ms;
constexpr auto kElectionCheckInterval = 150ms;
constexpr auto kVoterCheckInterval = 500ms;
constexpr auto kSaveInterval = 1s;
constexpr auto kDiscoveryInterval = 2s;
constexpr std::size_t kDiscoveryFanOut = 3;

constexpr auto kRejoinTimeout = 8s;
constexpr auto kDeregistrationTimeout = 500ms;

/// Writes at most three lines, and only one for all registrations after a rebuild.
void log_node_changes(const ClusterView& previous, const ClusterView& view) {
  std::vector<NodeId> up_ids;
  std::vector<NodeId> down_ids;
  for (const auto& [node_id, node] : view.nodes) {
    const auto known = previous.nodes.find(node_id);
    if (known != previous.nodes.end() && known->second.is_running() != node.is_running())
      (node.is_running() ? up_ids : down_ids).push_back(node_id);
  }
  if (!up_ids.empty()) spdlog::info("node {} is up", fmt::join(up_ids, ", "));
  if (!down_ids.empty()) spdlog::info("node {} is down", fmt::join(down_ids, ", "));
  if (previous.count_registering_nodes() > 0 && view.count_registering_nodes() == 0)
    spdlog::info("event=registrations_ended healthy_node_count={}", view.get_healthy_node_ids().size());
}

}  // namespace

class Membership::Impl {
 public:
  Impl(NodeConfig config, Transport& transport, std::function<bool()> has_stored_records)
      : config_(std::move(config)),
        transport_(transport),
        has_stored_records_(std::move(has_stored_records)) {}

  ~Impl() {
    is_stopping_ = true;
    try {
      if (const LeaseId lease = registration_.get_lease()) etcd_.revoke_lease(lease, kDeregistrationTimeout);
    } catch (const UnavailableError& error) {
      spdlog::debug("the lease is left to expire: {}", error.what());
    }
    etcd_.get_gateway().abort_calls();
  }

 private:
  friend class Membership;

  void update_view(const MirrorSnapshot& snapshot) {
    if (snapshot.get_revision() == 0) return;
    const auto previous = views_.get_value();
    ClusterView view = decode_view(snapshot.get_entries(), snapshot.get_revision(), *previous);
    hide_previous_process(snapshot.get_entries(), view);
    for (const auto& [node_id, node] : view.nodes) {
      const auto known = previous->nodes.find(node_id);
      if (known == previous->nodes.end() || known->second.address != node.address)
        transport_.set_peer_address(node_id, node.address.get_peer_address());
    }
    log_node_changes(*previous, view);
    if (view.version != previous->version && view.version != config_.program_version && !view.nodes.empty()) {
      spdlog::warn("event=standby node_version={} cluster_version={}", config_.program_version, view.version);
    }
    discovery_.observe_view(view, decode_history(snapshot));
    views_.publish_value(std::make_shared<const ClusterView>(std::move(view)));
    election_task_.request_run();
    if (views_.get_value()->coordinator != previous->coordinator) voter_task_.request_run();
    if (views_.get_value()->voters_revision != previous->voters_revision || !discovery_.is_history_saved())
      save_task_.request_run();
  }

  /// The keys of this node's previous process outlive it by up to the failure timeout.
  void hide_previous_process(const MirrorSnapshot::Entries& entries, ClusterView& view) const {
    const NodeId node_id = config_.address.id;
    const auto self = view.nodes.find(node_id);
    if (self == view.nodes.end()) return;
    bool& alive = self->second.alive;
    alive = alive && self->second.incarnation == registration_.get_incarnation();
    if (view.is_coordinator(node_id) &&
        !(alive && entries.at(kCoordinatorKey).lease ==
                       entries.at(make_node_key(get_lease_prefix(view.version), node_id)).lease)) {
      view.coordinator.reset();
    }
  }

  /// A disconnected node asks others for the voters. The coordinator tells the nodes that are down or
  /// pending, which reaches a node whose seeds are all gone.
  void spread_voter_list() {
    const auto view = views_.get_value();
    const bool is_connected = registration_.is_connected();
    discovery_.observe_connection(is_connected, *view);
    // A voter that was rolled back listens only briefly, while its last process may still hold a lease.
    if (std::vector<NodeId> voters = discovery_.list_voter_ids(); std::erase(voters, config_.address.id) > 0)
      discovery_.exchange_voters(voters);
    if (is_connected && !view->is_coordinator(config_.address.id)) return;
    std::set<NodeId> candidates;
    for (const auto& [node_id, node] : view->nodes) {
      if (is_connected ? !node.removed && !node.alive : node.is_member()) candidates.insert(node_id);
    }
    for (const NodeAddress& node : view->pending_nodes) {
      transport_.set_peer_address(node.id, node.get_peer_address());
      candidates.insert(node.id);
    }
    for (const NodeAddress& seed : config_.seeds) {
      if (view->revision == 0) candidates.insert(seed.id);
    }
    std::vector<NodeId> peers;
    std::sample(candidates.begin(), candidates.end(), std::back_inserter(peers), kDiscoveryFanOut,
                absl::BitGen());
    discovery_.exchange_voters(peers);
  }

  /// A voter that lost its disk first rejoins etcd, so that "healthy" tells an operator that the next node
  /// may be stopped.
  void keep_registered() {
    raise_thread_priority();  // To that of etcd, which would otherwise starve a voter's renewals.
    // A node that reaches only one member can do no work. This read then throws, and lets its lease expire.
    if (etcd_.get_gateway().lacks_witness()) etcd_.get_key(kCoordinatorKey);
    const auto now = Clock::now();
    if (views_.get_value()->revision == 0) rejoin_deadline_ = now + kRejoinTimeout;
    const LeaseId previous_lease = registration_.get_lease();
    if (supervisor_.is_ready() || now > rejoin_deadline_) registration_.renew_or_register();
    if (registration_.get_lease() != previous_lease) save_task_.request_run();
  }

  /// Each member otherwise compares its database with the others only once a minute.
  void request_scrub_after_damage() {
    if (etcd_.get_gateway().take_damage_flag())
      send_member_request(transport_, discovery_.list_voter_ids(), MemberRequest::kScrub);
  }

  ClusterState get_cluster_state() const {
    const auto view = views_.get_value();
    const auto is_lost_voter = [&](const auto& entry) {
      return entry.second.voter && !entry.second.alive && !view->desired_voters.contains(entry.first);
    };
    return {
        view->revision != 0, registration_.is_connected(), view->desired_voters.contains(config_.address.id),
        std::ranges::any_of(view->nodes, is_lost_voter), view->removed_nodes.contains(config_.address.id)};
  }

  void save_state() {
    // A node that joins another history gets its member before its lease.
    if (registration_.is_connected() || !discovery_.is_history_saved()) discovery_.save_state();
    if (!has_removal_marker_ && views_.get_value()->is_drained(config_.address.id)) {
      write_file_atomically(NodeFiles(config_).removal_marker, "");
      has_removal_marker_ = true;
      spdlog::warn("this node is removed from the cluster, and refuses all requests; stop and disable it");
    } else if (has_removal_marker_ && registration_.is_connected() &&
               views_.get_value()->is_healthy(config_.address.id)) {
      std::filesystem::remove(NodeFiles(config_).removal_marker);  // A restore has undone the removal.
      has_removal_marker_ = false;
    }
  }

  PeriodicTask start_task(std::string name, std::chrono::milliseconds interval,
                          std::function<void()> function) {
    return {std::move(name), interval, [this, function = std::move(function)] {
              if (!is_stopping_) function();
            }};
  }

  const NodeConfig config_;
  Transport& transport_;
  const std::function<bool()> has_stored_records_;
  std::atomic<bool> is_stopping_ = false;
  Clock::time_point rejoin_deadline_ = Clock::now() + kRejoinTimeout;
  std::atomic<bool> has_removal_marker_ = std::filesystem::exists(NodeFiles(config_).removal_marker);
  VoterDiscovery discovery_{config_, transport_};
  EtcdClient& etcd_ = discovery_.get_etcd();
  Observable<MirrorSnapshot> snapshots_;
  Observable<ClusterView> views_;
  Registration registration_{config_, etcd_, views_, transport_};
  const MembershipContext context_{config_, etcd_, views_, registration_};
  ForkDetector fork_detector_{config_, discovery_};
  Election election_{context_};
  RetirementManager retirement_manager_{context_};
  VoterManager voter_manager_{context_, transport_};
  EtcdSupervisor supervisor_{
      {config_, etcd_, registration_.get_incarnation(), get_lease_prefix(config_.program_version),
       [this] { return get_cluster_state(); },
       [this](const std::string& url) {
         return find_member_address(url, *views_.get_value(), config_.seeds);
       },
       [this] { return discovery_.get_latest_voters(); },
       [this] { return discovery_.get_history().generation; }, has_stored_records_},
      transport_};

  // Each duty has its own thread, so that a slow disk or peer never delays a lease renewal or an election.
  PeriodicTask save_task_ = start_task("saving the state file", kSaveInterval, [this] { save_state(); });
  PeriodicTask lease_task_ = start_task("lease", kLeaseCheckInterval, [this] { keep_registered(); });
  PeriodicTask election_task_ = start_task("election", kElectionCheckInterval, [this] {
    upgrade_cluster(context_);
    election_.advance_election();
  });
  PeriodicTask voter_task_ =
      start_task("voter management", kVoterCheckInterval, [this] { voter_manager_.manage_voters(); });
  PeriodicTask retirement_task_ =
      start_task("retirement", kVoterCheckInterval, [this] { retirement_manager_.retire_lost_members(); });
  PeriodicTask fork_task_ = start_task("fork detection", kVoterCheckInterval,
                                       [this] { fork_detector_.detect_fork(registration_.is_connected()); });
  PeriodicTask discovery_task_ = start_task("voter discovery", kDiscoveryInterval, [this] {
    request_scrub_after_damage();
    spread_voter_list();
  });
  const Subscription view_subscription_ = snapshots_.subscribe(std::bind_front(&Impl::update_view, this));
  MetadataMirror mirror_{transport_, discovery_, registration_, snapshots_};
};

Membership::Membership(const NodeConfig& config, Transport& transport,
                       std::function<bool()> has_stored_records)
    : impl_(std::make_unique<Impl>(config, transport, std::move(has_stored_records))) {}
Membership::~Membership() = default;

EtcdClient& Membership::get_etcd() { return impl_->etcd_; }
std::uint64_t Membership::get_incarnation() const { return impl_->registration_.get_incarnation(); }
std::shared_ptr<const ClusterView> Membership::get_view() const { return impl_->views_.get_value(); }
bool Membership::is_connected() const { return impl_->registration_.is_connected(); }
bool Membership::is_cut_off_from_peers() const { return impl_->mirror_.is_cut_off(); }

VoterList Membership::get_latest_voters() const { return impl_->discovery_.get_latest_voters(); }

VoterList Membership::get_diverged_voters() const { return impl_->discovery_.get_diverged_voters(); }

EtcdHistory Membership::get_history() const { return impl_->discovery_.get_history(); }

std::uint64_t Membership::get_required_id_count() const { return impl_->discovery_.get_required_id_count(); }

bool Membership::needs_restart() const { return impl_->discovery_.needs_restart(); }

void Membership::replace_etcd(const std::vector<NodeId>& peers, const ImportSource& prepare_import) {
  const NodeAddress& address = impl_->config_.address;
  VoterList voters{.addresses = {address}, .current_count = 1};
  impl_->supervisor_.replace_database([&] {
    const EtcdImport content = prepare_import();
    voters.history = content.history;
    const auto write_records_and_voters = [&, content](EtcdClient& etcd) {
      content.write_records(etcd);
      voters.revision =
          etcd.put_key(kVotersKey, nlohmann::json(VoterRecord{{address.id}, {address.id}}).dump());
    };
    return EtcdImport{content.history, write_records_and_voters};
  });
  impl_->discovery_.switch_history(std::move(voters));
  impl_->discovery_.exchange_voters(peers);
}

void Membership::require_added_node(NodeId node_id) {
  const auto view = get_view();
  if (view->has_node_id(node_id)) return;
  if (!is_connected() || view->revision == 0)
    throw UnavailableError("this node has no connection to a quorum of the voters");
  throw UnavailableError(describe_lost_addition(node_id));
}

bool Membership::is_drained() const {
  return impl_->has_removal_marker_ || get_view()->is_drained(impl_->config_.address.id);
}

Subscription Membership::subscribe_to_view(Observable<ClusterView>::Callback callback) {
  return impl_->views_.subscribe(std::move(callback));
}

Subscription Membership::subscribe_to_mirror(Observable<MirrorSnapshot>::Callback callback) {
  return impl_->snapshots_.subscribe(std::move(callback));
}

std::shared_ptr<const MirrorSnapshot> Membership::get_mirror() const { return impl_->snapshots_.get_value(); }

void Membership::resign_coordinator(std::chrono::milliseconds hold_off) {
  impl_->election_.request_resignation(hold_off);
  impl_->election_task_.request_run();
}

void Membership::set_withdrawn(bool is_withdrawn) {
  impl_->registration_.set_withdrawn(is_withdrawn);
  if (is_withdrawn) impl_->supervisor_.kill_member();
}

}  // namespace dfamin
