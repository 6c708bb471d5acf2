#include "cluster/voter_manager.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd_admin.h"
#include "cluster/records.h"

namespace dfamin {
namespace {

/// In failure timeouts. A restarted process is back sooner, and keeps its member.
constexpr int kReplacementDelay = 5;
constexpr std::chrono::minutes kExclusionDuration{10};

}  // namespace

void VoterManager::manage_voters() {
  const auto view = context_.views.get_value();
  if (!view->is_coordinator(context_.config.address.id) || !context_.registration.is_connected()) {
    absence_start_times_.clear();
    return;
  }
  const std::vector<EtcdMember> members = list_members(context_.etcd);
  std::vector<MemberState> states;
  VoterRecord record;
  for (const EtcdMember& member : members) {
    const std::optional<NodeAddress> address =
        find_member_address(member.peer_url, *view, context_.config.seeds);
    if (!address) throw UnavailableError(fmt::format("no node has the etcd member {}", member.peer_url));
    if (!view->nodes.contains(address->id)) return register_absent_founder(*address);
    states.push_back({address->id, member.is_learner,
                      member.is_learner ? is_learner_recent(member.id) : view->nodes.at(address->id).alive});
    if (!member.is_learner) record.current.insert(address->id);
  }
  record.desired = select_voters(list_candidates(*view, record.current));
  const std::optional<std::size_t> removal_index = plan_member_removal(states, record.desired);
  if (!removal_index && record == get_voter_record(*view)) return;

  const Transaction publication{{view->coordinator->get_fence()},
                                {make_put(kVotersKey, nlohmann::json(record).dump())}};
  if (!context_.etcd.commit_transaction(publication).succeeded) return;
  spdlog::info("etcd voters: current=[{}] desired=[{}]", fmt::join(record.current, ","),
               fmt::join(record.desired, ","));
  if (!removal_index) return;

  const std::uint64_t member_id = members[*removal_index].id;
  const auto successor = std::ranges::find_if(states, [&](const MemberState& state) {
    return state.is_alive && !state.is_learner && record.desired.contains(state.node_id);
  });
  if (successor != states.end() && fetch_member_status(context_.etcd).leader_id == member_id) {
    // Removing the leader itself would block all writes for seconds.
    EtcdClient leader({{view->nodes.at(states[*removal_index].node_id).address.get_etcd_client_url()},
                       context_.config.credentials});
    transfer_leadership(leader, members[successor - states.begin()].id);
  }
  remove_member(context_.etcd, member_id);
}

bool VoterManager::is_learner_recent(std::uint64_t member_id) {
  if (std::exchange(learner_id_, member_id) != member_id) learner_start_time_ = Clock::now();
  return Clock::now() < learner_start_time_ + kReplacementDelay * context_.config.failure_timeout;
}

/// An initial voter that fails before it has registered gets a record, so that it is replaced like any other.
void VoterManager::register_absent_founder(const NodeAddress& address) {
  if (!is_absence_overdue(address.id)) return;
  const std::string key = make_node_key(kNodePrefix, address.id);
  context_.etcd.commit_transaction(
      {{compare_create_revision(key, 0)}, {make_put(key, nlohmann::json(NodeInfo{address}).dump())}});
}

std::vector<VoterCandidate> VoterManager::list_candidates(const ClusterView& view,
                                                          const std::set<NodeId>& current_voters) {
  std::vector<VoterCandidate> candidates;
  for (const auto& [node_id, node] : view.nodes) {
    const bool is_voter = current_voters.contains(node_id);
    const bool is_incumbent = view.desired_voters.empty() ? is_voter : view.desired_voters.contains(node_id);
    const bool is_absent = is_incumbent && !(is_voter && node.alive);
    if (!is_absent) absence_start_times_.erase(node_id);
    if (node.removed || !(node.alive || is_incumbent)) continue;
    const bool is_overdue = is_absent && is_absence_overdue(node_id);
    if (is_overdue && node.alive) exclusion_deadlines_[node_id] = Clock::now() + kExclusionDuration;
    const bool is_available = !is_overdue && (is_voter || Clock::now() >= exclusion_deadlines_[node_id]);
    candidates.push_back({node_id, node.address.host, node.zone, is_incumbent, is_available});
  }
  return candidates;
}

/// The first call for a node starts its timer.
bool VoterManager::is_absence_overdue(NodeId node_id) {
  const Clock::time_point start_time = absence_start_times_.try_emplace(node_id, Clock::now()).first->second;
  return Clock::now() > start_time + kReplacementDelay * context_.config.failure_timeout;
}

}  // namespace dfamin
