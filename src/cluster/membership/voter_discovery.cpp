#include "cluster/membership/voter_discovery.h"

#include <spdlog/spdlog.h>

#include <random>

#include "cluster/membership/records.h"
#include "config/node_files.h"
#include "etcd/client/etcd_gateway.h"
#include "etcd/supervisor/disk_seal.h"
#include "etcd/supervisor/local_member.h"
#include "net/rpc.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HighWaterMark, cluster_id, revision)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VoterDiscovery::State, cluster_name, node_id, voters, high_water_mark)

namespace {

constexpr MethodId kExchangeVotersMethod = 200;
constexpr std::chrono::seconds kExchangeTimeout{1};

std::vector<NodeAddress> list_unknown_voters(VoterList voters, const ClusterView& view) {
  std::erase_if(voters.addresses, [&](const NodeAddress& voter) {
    return view.nodes.contains(voter.id) || view.removed_nodes.contains(voter.id);
  });
  return voters.addresses;
}

/// One node is never enough, because its ID may be damaged.
bool is_quorum(std::size_t node_count, const VoterList& voters) {
  return node_count > 1 && 2 * node_count > voters.addresses.size();
}

}  // namespace

VoterDiscovery::VoterDiscovery(const NodeConfig& config, Transport& transport)
    : config_(config),
      transport_(transport),
      saved_state_(load_state()),
      etcd_({.credentials = config.credentials, .high_water_mark = saved_state_.high_water_mark}) {
  for (const NodeAddress& seed : config.seeds) transport.set_peer_address(seed.id, seed.get_peer_address());
  adopt_voters(saved_state_.voters);
  serve_calls<VoterList>(transport, kExchangeVotersMethod, [this](VoterList voters) {
    observe_peer_voters(std::move(voters));
    return get_voters();
  });
}

VoterDiscovery::~VoterDiscovery() { transport_.unregister_handler(kExchangeVotersMethod); }

std::vector<NodeId> VoterDiscovery::list_voter_ids() const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> node_ids(voters_.addresses.size());
  std::ranges::transform(voters_.addresses, node_ids.begin(), &NodeAddress::id);
  return node_ids;
}

void VoterDiscovery::observe_view(const ClusterView& view) {
  VoterList voters{.revision = view.voters_revision};
  std::set<NodeId> departing_voters;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.voter || view.desired_voters.contains(node_id)) voters.addresses.push_back(node.address);
    if (node.voter) ++voters.current_count;
    if (node.voter && !view.desired_voters.contains(node_id)) departing_voters.insert(node_id);
  }
  adopt_voters(std::move(voters), departing_voters);
}

void VoterDiscovery::observe_connection(bool is_connected, const ClusterView& view) {
  is_connected_ = is_connected;
  disable_if_superseded(view);
  const Revision revision = get_voters().revision;
  if (!is_connected || revision <= view.voters_revision) return;
  const ClusterView current_view = fetch_view(etcd_);
  std::unique_lock lock(mutex_);
  if (voters_.revision == revision && revision > current_view.revision) voters_.revision = -1;
  lock.unlock();
  observe_view(current_view);
}

/// The later voters can serve without this node, so whatever its own etcd accepts would be lost.
void VoterDiscovery::disable_if_superseded(const ClusterView& view) {
  std::unique_lock lock(mutex_);
  const VoterList voters = newest_peer_voters_;
  lock.unlock();
  if (view.revision == 0 || !is_quorum(list_unknown_voters(voters, view).size(), voters)) return;
  // A disconnected node may have adopted the later voters, which confirm no reply of its own member.
  EtcdClient member({.endpoints = {config_.address.get_etcd_client_url()},
                     .credentials = config_.credentials,
                     .timeout = kExchangeTimeout});
  ClusterView current_view;
  try {
    current_view = fetch_view(is_connected_ ? etcd_ : member);
  } catch (const UnavailableError& error) {
    return spdlog::debug("the view may merely be outdated: {}", error.what());
  }
  if (get_generation(voters.revision) != get_generation(current_view.revision) ||
      !is_quorum(fetch_voter_reports(transport_, list_unknown_voters(voters, current_view)).size(), voters))
    return;
  revoke_seal(NodeFiles(config_));  // So the next process passes the start gate.
  etcd_.get_gateway().record_regression(
      "this node was rolled back to before a `cluster add`, and the later voters are a quorum without it");
}

void VoterDiscovery::observe_peer_voters(VoterList voters) {
  const std::int64_t generation = get_generation(get_voters().revision);
  const bool is_other_generation = get_generation(voters.revision) != generation;
  // Two recoveries from different survivors have no order. The operator has kept the etcd data of the valid
  // one.
  if (is_other_generation && generation != 0 && std::filesystem::exists(NodeFiles(config_).members)) return;
  if (const std::lock_guard lock(mutex_);
      !is_other_generation && voters.revision > newest_peer_voters_.revision)
    newest_peer_voters_ = voters;
  if (is_connected_ && !(is_other_generation && generation == 0)) return;
  if (is_other_generation && get_generation(voters.revision) != 0) {
    const std::lock_guard lock(mutex_);
    voters_.revision = 0;
  }
  adopt_voters(std::move(voters));
}

void VoterDiscovery::exchange_voters(const std::vector<NodeId>& peers) {
  for (const auto& [peer, reply] : call_peers<VoterList>(transport_, peers, kExchangeVotersMethod,
                                                         encode_message(get_voters()), kExchangeTimeout)) {
    observe_peer_voters(reply);
  }
}

VoterList VoterDiscovery::get_latest_voters() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::max(voters_, recorded_voters_, {}, &VoterList::revision);
}

void VoterDiscovery::replace_voters(VoterList voters) {
  adopt_voters(std::move(voters));
  save_state();
}

void VoterDiscovery::save_state() {
  const std::lock_guard lock(save_mutex_);
  State state{config_.cluster_name, config_.address.id, get_voters(),
              etcd_.get_gateway().get_high_water_mark()};
  if (state.voters.revision != recorded_revision_) {
    record_formation(config_, state.voters);
    recorded_revision_ = state.voters.revision;
    const std::lock_guard voters_lock(mutex_);
    recorded_voters_ = state.voters;
  }
  if (state.voters.revision == saved_state_.voters.revision &&
      state.high_water_mark == saved_state_.high_water_mark)
    return;
  write_state_file(NodeFiles(config_).state, state);
  saved_state_ = std::move(state);
}

VoterDiscovery::State VoterDiscovery::load_state() const {
  const auto stored = read_state_record<State>(NodeFiles(config_).state);
  if (!stored)
    return {.voters = {.addresses = config_.initial_voters.empty() ? config_.seeds
                                                                   : config_.get_initial_voter_addresses()}};
  const auto& [cluster_name, node_id, voters, high_water_mark] = *stored;
  if (cluster_name != config_.cluster_name || node_id != config_.address.id) {
    throw InvalidInputError(fmt::format(
        "{} belongs to node {} of cluster {}, but this is node {} of cluster {}",
        config_.data_directory.string(), node_id, cluster_name, config_.address.id, config_.cluster_name));
  }
  return *stored;
}

VoterList VoterDiscovery::get_voters() const {
  const std::lock_guard lock(mutex_);
  return voters_;
}

void VoterDiscovery::adopt_voters(VoterList voters, const std::set<NodeId>& departing_voters) {
  const std::lock_guard lock(mutex_);
  if (voters.revision <= voters_.revision) return;
  voters_ = std::move(voters);
  // Each node has its own order, so the clients of a failed member spread over the others.
  std::ranges::shuffle(voters_.addresses, std::mt19937(config_.address.id));
  std::vector<std::string> staying_endpoints;
  std::vector<std::string> departing_endpoints;
  for (const NodeAddress& voter : voters_.addresses) {
    transport_.set_peer_address(voter.id, voter.get_peer_address());
    auto& endpoints = departing_voters.contains(voter.id) ? departing_endpoints : staying_endpoints;
    endpoints.insert(voter.id == config_.address.id ? endpoints.begin() : endpoints.end(),
                     voter.get_etcd_client_url());
  }
  etcd_.get_gateway().set_voter_count(voters_.current_count);
  etcd_.get_gateway().set_endpoints(std::move(staying_endpoints), departing_endpoints);
}

}  // namespace dfamin
