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

/// Returns whether `other` has the same generation as `voters`, and a later use.
bool merge_use_time(VoterList& voters, const VoterList& other) {
  if (get_generation(other.revision) != get_generation(voters.revision) ||
      other.last_use_time <= voters.last_use_time)
    return false;
  voters.last_use_time = other.last_use_time;
  return true;
}

struct HistoryState {
  bool has_quorum = false;  ///< A majority of the voters answer and have their data. They need not serve yet.
  std::int64_t last_use_time = 0;
};

HistoryState fetch_history_state(Transport& transport, VoterList voters) {
  if (voters.revision <= 0) return {};
  std::size_t member_count = 0;
  bool has_leader = false;
  for (const VoterReport& report : fetch_voter_reports(transport, voters.addresses)) {
    if (report.disk == DiskState::kEmpty || report.recorded_voters.revision <= 0 ||
        get_generation(report.recorded_voters.revision) != get_generation(voters.revision))
      continue;
    ++member_count;
    has_leader |= report.has_leader;
    merge_use_time(voters, report.recorded_voters);
  }
  return {has_leader || 2 * member_count > voters.current_count, voters.last_use_time};
}

}  // namespace

VoterDiscovery::VoterDiscovery(const NodeConfig& config, Transport& transport)
    : config_(config),
      transport_(transport),
      saved_state_(load_state()),
      etcd_({.credentials = config.credentials, .high_water_mark = saved_state_.high_water_mark}) {
  for (const NodeAddress& seed : config.seeds) transport.set_peer_address(seed.id, seed.get_peer_address());
  etcd_.get_gateway().set_required_key(saved_state_.registration_key);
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
  if (voters_.revision == revision && revision > current_view.revision)
    voters_ = {.revision = -1, .addresses = voters_.addresses};
  lock.unlock();
  observe_view(current_view);
}

/// The later voters can serve without this node, so whatever its own etcd accepts would be lost.
void VoterDiscovery::disable_if_superseded(const ClusterView& view) {
  std::unique_lock lock(mutex_);
  const VoterList voters = newest_peer_voters_;
  lock.unlock();
  if (view.revision == 0 || !is_quorum(list_unknown_voters(voters, view).size(), voters) ||
      (!etcd_.get_gateway().get_regression().empty() && !has_member_data()))
    return;
  // A disconnected node may have adopted the later voters, which confirm no reply of its own member.
  EtcdClient member({.endpoints = {config_.address.get_etcd_client_url()},
                     .credentials = config_.credentials,
                     .timeout = kExchangeTimeout});
  ClusterView current_view;
  try {
    current_view = fetch_view(is_connected_ ? etcd_ : member);
  } catch (const UnavailableError& error) {
    if (etcd_.get_gateway().get_regression().empty())
      return spdlog::debug("the view may merely be outdated: {}", error.what());
    current_view = view;  // A member that follows the later leader answers no read.
  }
  if (get_generation(voters.revision) != get_generation(current_view.revision) ||
      !is_quorum(fetch_voter_reports(transport_, list_unknown_voters(voters, current_view)).size(), voters))
    return;
  abandon_history(
      "this node was rolled back to before a `cluster add`, and the later voters are a quorum without it");
}

/// Stops the member and disables the node. Nothing is erased until the operator accepts the loss.
void VoterDiscovery::abandon_history(const std::string& evidence) {
  if (has_member_data()) write_file_atomically(NodeFiles(config_).superseded_marker, "");
  etcd_.get_gateway().record_regression(evidence);
}

bool VoterDiscovery::has_member_data() const {
  const NodeFiles files(config_);
  return std::filesystem::exists(files.etcd_directory / "member") &&
         !std::filesystem::exists(files.superseded_marker);
}

void VoterDiscovery::observe_peer_voters(VoterList voters) {
  record_use(voters.revision, voters.last_use_time);
  std::unique_lock lock(mutex_);
  const std::int64_t generation = get_generation(voters.revision);
  const bool is_other_generation = generation != get_generation(voters_.revision);
  if (voters.revision <= 0) return;
  VoterList& newest = is_other_generation ? other_histories_[generation] : newest_peer_voters_;
  if (voters.revision > newest.revision) newest = voters;
  lock.unlock();
  if (!is_connected_ && !is_other_generation) adopt_voters(std::move(voters));
}

void VoterDiscovery::choose_history() {
  std::unique_lock lock(mutex_);
  std::map<std::int64_t, VoterList> histories = std::exchange(other_histories_, {});
  lock.unlock();
  if (histories.empty() || is_recovery_requested(NodeFiles(config_))) return;
  for (auto& [generation, voters] : histories) {
    const VoterList own_voters = get_voters();
    if (generation == get_generation(own_voters.revision)) continue;
    const HistoryState other = fetch_history_state(transport_, voters);
    if (!other.has_quorum) continue;
    const HistoryState own = fetch_history_state(transport_, own_voters);
    const bool is_participant = is_connected_ || has_member_data();
    if ((is_participant || own.has_quorum) &&
        std::pair(own.last_use_time, own_voters.revision) > std::pair(other.last_use_time, voters.revision))
      continue;
    const bool is_list_outdated =
        voters.revision > own_voters.revision &&
        get_generation(etcd_.get_gateway().get_high_water_mark().revision) == generation;
    // Members of generation 0 need no marker, because a recovered one makes them exit. A valid member whose
    // node has lost its state file also seems to have that generation.
    if (is_participant && !is_list_outdated && get_generation(own_voters.revision) != 0)
      abandon_history("this node belongs to a `cluster recover` that the other voters have gone on without");
    voters.last_use_time = other.last_use_time;
    lock.lock();
    voters_ = {.revision = voters.revision - 1, .addresses = voters.addresses};  // Generations have no order.
    lock.unlock();
    adopt_voters(std::move(voters));
  }
}

bool VoterDiscovery::record_use(Revision revision, std::int64_t use_time) {
  const std::lock_guard lock(mutex_);
  return merge_use_time(voters_, {.revision = revision, .last_use_time = use_time});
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

std::vector<NodeAddress> VoterDiscovery::list_unknown_peer_voters(const ClusterView& view) const {
  const std::lock_guard lock(mutex_);
  return list_unknown_voters(newest_peer_voters_, view);
}

void VoterDiscovery::replace_voters(VoterList voters) {
  adopt_voters(std::move(voters));
  save_state();
}

void VoterDiscovery::save_state() {
  const std::lock_guard lock(save_mutex_);
  State state{config_.cluster_name, config_.address.id, get_voters(),
              etcd_.get_gateway().get_high_water_mark(), etcd_.get_gateway().get_required_key()};
  if (state.voters.revision != recorded_revision_) {
    record_formation(config_, state.voters);
    recorded_revision_ = state.voters.revision;
    const std::lock_guard voters_lock(mutex_);
    recorded_voters_ = state.voters;
  }
  if (state.voters.revision == saved_state_.voters.revision &&
      state.voters.last_use_time == saved_state_.voters.last_use_time &&
      state.high_water_mark == saved_state_.high_water_mark &&
      state.registration_key == saved_state_.registration_key)
    return;
  nlohmann::json record = state;
  record["registration_key"] = state.registration_key;
  write_state_file(NodeFiles(config_).state, std::move(record));
  saved_state_ = std::move(state);
}

bool VoterDiscovery::is_generation_saved(Revision revision) {
  const std::scoped_lock lock(save_mutex_, mutex_);
  return get_generation(saved_state_.high_water_mark.revision) == get_generation(revision) &&
         get_generation(recorded_voters_.revision) == get_generation(revision);
}

VoterDiscovery::State VoterDiscovery::load_state() const {
  const std::filesystem::path file = NodeFiles(config_).state;
  auto stored = read_state_record<State>(file);
  if (!stored)
    return {.voters = {.addresses = config_.initial_voters.empty() ? config_.seeds
                                                                   : config_.get_initial_voter_addresses()}};
  auto& [cluster_name, node_id, voters, high_water_mark, registration_key] = *stored;
  // The only optional field: releases up to 0.3.0 do not write it.
  registration_key = read_state_file(file).value_or(nlohmann::json::object()).value("registration_key", "");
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
  merge_use_time(voters, voters_);
  if (voters.revision > 0) merge_use_time(voters, recorded_voters_);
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
  etcd_.get_gateway().set_generation(get_generation(voters_.revision));
  etcd_.get_gateway().set_voter_count(voters_.current_count);
  etcd_.get_gateway().set_endpoints(std::move(staying_endpoints), departing_endpoints);
}

}  // namespace dfamin
