#include "cluster/membership/voter_manager.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/records.h"
#include "etcd/client/etcd_admin.h"

namespace dfamin {
namespace {

/// In failure timeouts. A restarted process is back sooner, and keeps its member.
constexpr int kReplacementDelay = 5;

}  // namespace

VoterManager::VoterManager(const MembershipContext& context)
    : context_(context), replacement_delay_(kReplacementDelay * context.config.failure_timeout) {}

void VoterManager::manage_voters() {
  const auto view = context_.views.get_value();
  if (!view->is_coordinator(context_.config.address.id) || !context_.registration.is_connected()) {
    start_time_ = Clock::now();
    availability_.stop_timers();
    return;
  }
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

bool VoterManager::is_learner_recent(std::uint64_t member_id, const ClusterView& view) {
  if (std::exchange(learner_id_, member_id) != member_id) learner_start_time_ = Clock::now();
  return Clock::now() < learner_start_time_ + availability_.get_join_timeout(view);
}

}  // namespace dfamin
