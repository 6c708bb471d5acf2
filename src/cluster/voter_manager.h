#pragma once

#include "base/clock.h"
#include "cluster/registration.h"
#include "cluster/voter_selection.h"

namespace dfamin {

/// The coordinator's duty to keep etcd's voters alive and well spread. It publishes the desired voters, which
/// join by themselves (see EtcdSupervisor), and removes the other members.
class VoterManager {
 public:
  explicit VoterManager(const MembershipContext& context) : context_(context) {}

  /// Takes one step if this node is the coordinator. Calls must not overlap. Throws UnavailableError.
  void manage_voters();

 private:
  void register_absent_founder(const NodeAddress& address);
  std::vector<VoterCandidate> list_candidates(const ClusterView& view,
                                              const std::set<NodeId>& current_voters);
  bool is_absence_overdue(NodeId node_id);
  bool is_learner_recent(std::uint64_t member_id);

  const MembershipContext context_;
  std::uint64_t learner_id_ = 0;
  Clock::time_point learner_start_time_;
  /// Since when each current or desired voter has been dead, or has failed to join.
  std::map<NodeId, Clock::time_point> absence_start_times_;
  /// Until when each node that failed to join is passed over.
  std::map<NodeId, Clock::time_point> exclusion_deadlines_;
};

}  // namespace dfamin
