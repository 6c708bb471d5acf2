#pragma once

#include "base/clock.h"
#include "cluster/membership/registration.h"
#include "cluster/membership/voter_availability.h"
#include "etcd/client/etcd_admin.h"

namespace dfamin {

/// The coordinator's duty to keep etcd's voters alive and well spread. It publishes the desired voters, which
/// join by themselves (see EtcdSupervisor), and removes the other members.
class VoterManager {
 public:
  VoterManager(const MembershipContext& context, Transport& transport);

  /// Takes one step if this node is the coordinator. Calls must not overlap. Throws UnavailableError.
  void manage_voters();

 private:
  bool prepare_removal(const ClusterView& view, const std::vector<EtcdMember>& members,
                       const std::vector<MemberState>& states, std::size_t removal_index);
  bool is_learner_recent(std::uint64_t member_id, const ClusterView& view);

  const MembershipContext context_;
  Transport& transport_;
  const Clock::duration replacement_delay_;
  VoterAvailability availability_{replacement_delay_};
  Clock::time_point start_time_ = Clock::now();  ///< Since when this node has been the connected coordinator.
  std::uint64_t learner_id_ = 0;
  Clock::time_point learner_start_time_;
  std::uint64_t departing_member_id_ = 0;
  int removal_request_count_ = 0;  ///< Sent to the node of that member.
};

}  // namespace dfamin
