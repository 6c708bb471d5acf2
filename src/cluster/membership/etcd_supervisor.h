#pragma once

#include <thread>

#include "base/clock.h"
#include "base/periodic_task.h"
#include "cluster/membership/local_member.h"
#include "cluster/membership/registration.h"

namespace dfamin {

/// Decides when this node's etcd member runs, and under which identity:
///
///   directory              other voters have quorum           they have none
///   intact                 restart                            restart
///   rebooted or replaced   leave, then as if empty            restart if find_start_obstacle allows it
///   empty                  join as a new learner if desired   wait, unless the whole cluster is new
///   damaged database       leave, then as if empty            wait
class EtcdSupervisor {
 public:
  EtcdSupervisor(const MembershipContext& context, Transport& transport);
  ~EtcdSupervisor();

  /// Becomes true once the member can vote, or the node turns out not to be a voter. Thread-safe.
  bool is_ready() const { return is_ready_; }

 private:
  void supervise_member();
  void start_empty_member(const VoterReport& self);
  bool bootstrap_cluster(const VoterReport& self);
  void join_cluster();
  void leave_cluster();
  std::optional<std::uint64_t> find_own_member_id();
  void restart_intact_member(const VoterReport& self);
  void restart_uncertain_member(const VoterReport& self);
  void monitor_member(const VoterReport& self);
  void stop_member_if_hung();
  void stop_member_if_damaged();
  void record_member_list(const std::vector<EtcdMember>& etcd_members);
  void log_wait_reason(const std::string& reason);
  void expire_if_unreachable(const KnownMember& former_leader);

  const MembershipContext context_;
  const NodeFiles files_;
  EtcdClient local_etcd_;
  std::atomic<bool> is_ready_ = false;

  std::mutex mutex_;  // Guards the members below, against the destructor.
  LocalMember member_;
  Clock::time_point next_check_time_;
  Clock::time_point next_scrub_time_;
  int scrub_attempt_count_ = 0;
  bool is_damaged_ = false;
  bool may_be_founder_ = true;
  bool is_joining_ = false;
  unsigned exit_count_ = 0;  // Since the member last had a leader.
  std::optional<unsigned>
      unanswered_count_;  // Of consecutive checks; unset until the process has answered one.
  std::uint64_t leader_id_ = 0;
  std::string wait_reason_;
  PeriodicTask task_;
};

}  // namespace dfamin
