#include "cluster/membership/voter_discovery.h"

#include <spdlog/spdlog.h>

#include <random>

#include "cluster/membership/records.h"
#include "config/node_files.h"
#include "etcd/client/etcd_admin.h"
#include "etcd/client/etcd_gateway.h"
#include "net/rpc.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VoterDiscovery::State, cluster_name, node_id, voters, high_water_mark)

namespace {

constexpr MethodId kExchangeVotersMethod = 200;
constexpr std::chrono::seconds kExchangeTimeout{1};
constexpr std::chrono::minutes kDivergenceLifetime{1};

bool have_diverged(const VoterList& own, const VoterList& other) {
  return (!other.history.contains(own.get_required_history()) &&
          !own.history.contains(other.get_required_history())) ||
         !other.get_full_history().may_follow(own.revision) ||
         !own.get_full_history().may_follow(other.revision);
}

/// A node with a read-only data directory stores no record and runs no etcd member, so it counts in no
/// majority. It must still follow a rebuild to serve its fragments, and so keeps its state in memory, across
/// the restart of its services. Its next process begins like a node that was down. Thread-safe.
class UnwrittenStates {
 public:
  static std::optional<VoterDiscovery::State> find_state(const NodeConfig& config) {
    const std::lock_guard lock(mutex);
    return states[config.data_directory];
  }

  static void set_state(const NodeConfig& config, std::optional<VoterDiscovery::State> state) {
    const std::lock_guard lock(mutex);
    states[config.data_directory] = std::move(state);
  }

 private:
  static inline std::mutex mutex;
  static inline std::map<std::filesystem::path, std::optional<VoterDiscovery::State>> states;
};

bool is_data_read_only(const NodeConfig& config) try {
  const AtomicFile probe(NodeFiles(config).state);
  return false;
} catch (const std::system_error& error) {
  return error.code() == std::errc::read_only_file_system;
}

}  // namespace

VoterDiscovery::VoterDiscovery(const NodeConfig& config, Transport& transport)
    : config_(config),
      transport_(transport),
      saved_state_(load_state()),
      etcd_({.credentials = config.credentials}) {
  for (const NodeAddress& seed : config.seeds) transport.set_peer_address(seed.id, seed.get_peer_address());
  adopt_voters(saved_state_.voters);
  serve_calls<VoterList>(transport, kExchangeVotersMethod, [this](VoterList voters) {
    observe_peer_voters(std::move(voters));
    return get_newest_voters();
  });
}

VoterDiscovery::~VoterDiscovery() { transport_.unregister_handler(kExchangeVotersMethod); }

std::vector<NodeId> VoterDiscovery::list_voter_ids() const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> node_ids(voters_.addresses.size());
  std::ranges::transform(voters_.addresses, node_ids.begin(), &NodeAddress::id);
  return node_ids;
}

bool VoterDiscovery::accepts_history(const EtcdHistory& history) const {
  const std::lock_guard lock(mutex_);
  return history.contains(voters_.get_required_history()) && history.may_follow(voters_.revision);
}

void VoterDiscovery::observe_view(const ClusterView& view, const EtcdHistory& history) {
  if (view.voters_revision == 0) return;  // The first coordinator has yet to record the voters.
  // The record is from before a recovery of an earlier release. Its revision would make the client refuse
  // `history`.
  if (!history.may_follow(view.voters_revision)) return;
  VoterList voters{.revision = view.voters_revision, .history = history};
  std::set<NodeId> departing_voters;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.voter || view.desired_voters.contains(node_id)) voters.addresses.push_back(node.address);
    if (node.voter) ++voters.current_count;
    if (node.voter && !view.desired_voters.contains(node_id)) departing_voters.insert(node_id);
  }
  adopt_voters(std::move(voters), departing_voters);
  const auto has_joined = [&](const NodeAddress& voter) { return view.is_healthy(voter.id); };
  const std::lock_guard lock(mutex_);
  if (std::ranges::all_of(diverged_voters_.addresses, has_joined)) diverged_voters_ = {};
}

void VoterDiscovery::observe_connection(bool is_connected, const ClusterView& view) {
  is_connected_ = is_connected;
  const VoterList voters = get_voters();
  if (!is_connected || voters.revision <= view.voters_revision) return;
  const ClusterView current_view = fetch_view(etcd_);
  // A diverged database of release 0.3.0 names former voters, until the coordinator has rewritten its record.
  const auto is_recorded = [&](const EtcdMember& member) {
    const std::optional<NodeAddress> address = find_member_address(member.peer_url, current_view, {});
    return member.is_learner || (address && current_view.nodes.at(address->id).voter);
  };
  if (!voters.history.has_stored_records() && !std::ranges::all_of(list_members(etcd_), is_recorded)) return;
  std::unique_lock lock(mutex_);
  if (voters_.revision == voters.revision && voters.revision > current_view.revision) {
    voters_.revision = -1;
    newest_peer_voters_ = {};
  }
  lock.unlock();
  observe_view(current_view, voters.history);
}

void VoterDiscovery::observe_peer_voters(VoterList voters) {
  if (voters.revision <= 0) return;
  std::unique_lock lock(mutex_);
  if (have_diverged(voters_, voters)) {
    diverged_voters_ = voters;
    divergence_expiry_time_ = Clock::now() + kDivergenceLifetime;
  }
  if (!voters.supersedes(voters_)) return;
  if (voters.supersedes(newest_peer_voters_)) newest_peer_voters_ = voters;
  const bool is_rebuilt =
      voters.history.generation.nonce != 0 && voters.history.generation != voters_.history.generation;
  lock.unlock();
  if (!is_connected_ || is_rebuilt) adopt_voters(std::move(voters));
}

void VoterDiscovery::exchange_voters(const std::vector<NodeId>& peers) {
  for (const auto& [peer, reply] : call_peers<VoterList>(
           transport_, peers, kExchangeVotersMethod, encode_message(get_newest_voters()), kExchangeTimeout)) {
    observe_peer_voters(reply);
  }
}

VoterList VoterDiscovery::get_newest_voters() const {
  const std::lock_guard lock(mutex_);
  return voters_.history.contains(newest_peer_voters_.history) || !newest_peer_voters_.supersedes(voters_)
             ? voters_
             : newest_peer_voters_;
}

VoterList VoterDiscovery::get_latest_voters() const {
  const std::lock_guard lock(mutex_);
  return recorded_voters_.supersedes(voters_) ? recorded_voters_ : voters_;
}

VoterList VoterDiscovery::get_diverged_voters() const {
  const std::lock_guard lock(mutex_);
  return Clock::now() < divergence_expiry_time_ && have_diverged(voters_, diverged_voters_) ? diverged_voters_
                                                                                            : VoterList{};
}

void VoterDiscovery::switch_history(VoterList voters) {
  adopt_voters(std::move(voters));
  end_history();
  save_state();
}

/// The services would otherwise wait for their calls before they restart.
void VoterDiscovery::end_history() {
  has_switched_history_ = true;
  etcd_.get_gateway().abort_calls();
}

bool VoterDiscovery::needs_restart() {
  return (has_switched_history_ || etcd_.get_gateway().is_outdated()) && is_history_saved();
}

void VoterDiscovery::save_state() {
  const std::lock_guard lock(save_mutex_);
  State state{config_.cluster_name, config_.address.id, get_voters(), saved_state_.high_water_mark};
  const bool is_changed = state.voters.revision != saved_state_.voters.revision ||
                          state.voters.history != saved_state_.voters.history ||
                          UnwrittenStates::find_state(config_);
  try {
    if (state.voters.revision > 0 && (is_changed || !has_recorded_formation_)) {
      record_formation(config_, state.voters);
      has_recorded_formation_ = true;
      const std::lock_guard voters_lock(mutex_);
      recorded_voters_ = state.voters;
    }
    if (!is_changed) return;
    write_state_file(NodeFiles(config_).state, state);
    UnwrittenStates::set_state(config_, std::nullopt);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::read_only_file_system || !is_data_read_only(config_)) throw;
    UnwrittenStates::set_state(config_, state);
  }
  const std::lock_guard voters_lock(mutex_);
  saved_state_ = std::move(state);
}

bool VoterDiscovery::is_history_saved() const {
  const std::lock_guard lock(mutex_);
  return saved_state_.voters.history == voters_.history;
}

VoterDiscovery::State VoterDiscovery::load_state() const {
  auto stored = UnwrittenStates::find_state(config_);
  if (!stored) stored = read_state_record<State>(NodeFiles(config_).state);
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
  if (!voters.supersedes(voters_)) return;
  const Generation generation = voters.history.generation;
  if (voters_.revision > 0 && generation.nonce != 0 && generation != voters_.history.generation) {
    spdlog::info("event=generation_changed generation={}", generation.counter);
    end_history();
  }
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
  etcd_.get_gateway().require_history(voters_.get_required_history(), voters_.revision);
  etcd_.get_gateway().set_voter_count(voters_.current_count);
  etcd_.get_gateway().set_endpoints(std::move(staying_endpoints), departing_endpoints);
}

}  // namespace dfamin
