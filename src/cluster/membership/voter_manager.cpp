#include "cluster/membership/voter_manager.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/host_lookup.h"
#include "cluster/membership/records.h"
#include "etcd/supervisor/local_member.h"
#include "etcd/supervisor/member_requests.h"

namespace dfamin {
namespace {

constexpr int kMaxRemovalRequestCount = 8;

/// A learner's etcd starts only if it can resolve the name of every member. Returns the index of a dead voter
/// whose name is gone, while that of a learner resolves.
std::optional<std::size_t> find_blocking_voter(const ClusterView& view,
                                               const std::vector<MemberState>& states) {
  const auto poll_member = [&](const MemberState& state) {
    return poll_host(view.nodes.at(state.node_id).address.host);
  };
  const auto learner = std::ranges::find_if(states, &MemberState::is_learner);
  if (learner == states.end()) return std::nullopt;
  if (const HostLookup lookup = poll_member(*learner); lookup.addresses.empty() || !lookup.error.empty())
    return std::nullopt;
  for (std::size_t index = 0; index < states.size(); ++index) {
    if (!states[index].is_learner && !states[index].is_alive && !poll_member(states[index]).error.empty())
      return index;
  }
  return std::nullopt;
}

}  // namespace

VoterManager::VoterManager(const MembershipContext& context, Transport& transport)
    : context_(context), transport_(transport), replacement_delay_(get_replacement_delay(context.config)) {}

void VoterManager::manage_voters() {
  const auto view = context_.views.get_value();
  if (!view->is_coordinator(context_.config.address.id) || !context_.registration.is_connected()) {
    start_time_ = Clock::now();
    availability_.stop_timers();
    return;
  }
  const auto removal_deadline = Clock::now() + kMaxRemovalPlanAge;
  const std::vector<EtcdMember> members = list_members(context_.etcd);
  std::vector<MemberState> states;
  VoterRecord record;
  for (const EtcdMember& member : members) {
    const std::optional<NodeAddress> address =
        find_member_address(member.peer_url, *view, context_.config.seeds);
    if (!address) throw UnavailableError(fmt::format("no node has the etcd member {}", member.peer_url));
    if (!view->nodes.contains(address->id)) {
      if (Clock::now() >= start_time_ + replacement_delay_) register_absent_voter(context_.etcd, *address);
      return;
    }
    states.push_back(
        {address->id, member.is_learner,
         member.is_learner ? is_learner_recent(member.id, *view) : view->nodes.at(address->id).alive});
    if (!member.is_learner) record.current.insert(address->id);
  }
  record.desired = select_voters(availability_.list_candidates(*view, states, Clock::now()));
  std::optional<std::size_t> removal_index = plan_member_removal(states, record.desired);
  if (!removal_index) removal_index = find_blocking_voter(*view, states);
  if (!removal_index && record == get_voter_record(*view)) return;

  const Transaction publication{{view->coordinator->get_fence()},
                                {make_put(kVotersKey, nlohmann::json(record).dump())}};
  if (!context_.etcd.commit_transaction(publication).succeeded) return;
  const bool is_changed = record != get_voter_record(*view);
  const absl::Cleanup log_change = [&] {  // Last, because the log can block.
    if (is_changed)
      spdlog::info("etcd voters: current=[{}] desired=[{}]", fmt::join(record.current, ","),
                   fmt::join(record.desired, ","));
  };
  // The clients of a live member first learn from the record that they must use another.
  if (!removal_index || (is_changed && states[*removal_index].is_alive)) return;
  if (prepare_removal(*view, members, states, *removal_index))
    remove_member(context_.etcd, members[*removal_index].id, removal_deadline);
}

/// Returns whether the member may be removed now.
bool VoterManager::prepare_removal(const ClusterView& view, const std::vector<EtcdMember>& members,
                                   const std::vector<MemberState>& states, std::size_t removal_index) {
  const NodeInfo& node = view.nodes.at(states[removal_index].node_id);
  std::size_t other_voter_count = 0;
  std::vector<NodeAddress> live_nodes;
  for (const MemberState& state : states) {
    if (state.is_learner || state.node_id == node.address.id) continue;
    ++other_voter_count;
    if (state.is_alive) live_nodes.push_back(view.nodes.at(state.node_id).address);
  }
  // A lease outlasts its node by seconds, and says nothing about the node's member.
  std::vector<VoterReport> live_voters = fetch_voter_reports(transport_, live_nodes);
  std::erase_if(live_voters, std::not_fn(&VoterReport::has_leader));
  if (2 * live_voters.size() <= other_voter_count) return false;
  // It may be about to register, and be the only member that confirms the reads of another.
  if (!node.alive && !node.removed && Clock::now() < start_time_ + replacement_delay_ &&
      std::ranges::any_of(fetch_voter_reports(transport_, {node.address}), &VoterReport::is_running))
    return false;

  const std::uint64_t member_id = members[removal_index].id;
  const auto successor = std::ranges::find_if(states, [&](const MemberState& state) {
    return view.desired_voters.contains(state.node_id) &&
           std::ranges::count(live_voters, state.node_id, &VoterReport::node_id) > 0;
  });
  if (successor != states.end() && fetch_member_status(context_.etcd).leader_id == member_id) {
    // Removing the leader itself would block all writes for seconds.
    EtcdClient leader({{node.address.get_etcd_client_url()}, context_.config.credentials});
    transfer_leadership(leader, members[successor - states.begin()].id);
  }
  if (!node.alive || !states[removal_index].is_alive) return true;
  if (std::exchange(departing_member_id_, member_id) != member_id) removal_request_count_ = 0;
  const bool may_stop = states[removal_index].is_learner || 2 * live_voters.size() > other_voter_count + 1;
  return send_member_request(transport_, {node.address.id},
                             may_stop ? MemberRequest::kStopForRemoval : MemberRequest::kExpectRemoval) ||
         ++removal_request_count_ >= kMaxRemovalRequestCount;
}

bool VoterManager::is_learner_recent(std::uint64_t member_id, const ClusterView& view) {
  if (std::exchange(learner_id_, member_id) != member_id) learner_start_time_ = Clock::now();
  return Clock::now() < learner_start_time_ + availability_.get_join_timeout(view);
}

}  // namespace dfamin
