#pragma once

#include "base/clock.h"
#include "cluster/membership/cluster_view.h"
#include "cluster/membership/outage_timers.h"
#include "cluster/membership/voter_selection.h"

namespace dfamin {

/// Decides which nodes are unavailable as voters: those that stay down, and those that fail to join etcd. It
/// has no clock and no sockets. See journal/overload.md.
class VoterAvailability {
 public:
  explicit VoterAvailability(Clock::duration replacement_delay) : replacement_delay_(replacement_delay) {}

  /// Must be called regularly, because it also starts and stops the timers.
  std::vector<VoterCandidate> list_candidates(const ClusterView& view,
                                              const std::vector<MemberState>& members, Clock::time_point now);

  /// Grows with each voter that is down, and each node that was passed over. An overloaded cluster would
  /// otherwise abandon every join, and add the load of the next one.
  Clock::duration get_join_timeout(const ClusterView& view) const;

  /// For a caller that cannot observe the nodes at present.
  void stop_timers();

 private:
  std::set<NodeId> find_lost_nodes(const std::set<NodeId>& down_nodes, Clock::time_point now);
  void exclude_late_joiners(const std::set<NodeId>& joining_nodes, Clock::duration timeout,
                            Clock::time_point now);

  Clock::duration replacement_delay_;
  OutageTimers outage_timers_;
  OutageTimers join_timers_;
  /// Until when each node that failed to join is passed over.
  std::map<NodeId, Clock::time_point> exclusion_deadlines_;
};

}  // namespace dfamin
