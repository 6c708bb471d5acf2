#pragma once

#include "base/clock.h"
#include "base/periodic_task.h"
#include "etcd/supervisor/local_member.h"
#include "etcd/supervisor/member_policy.h"
#include "etcd/supervisor/member_requests.h"

namespace dfamin {

/// `cluster up` gives all nodes one host 127.X.Y.1 and one directory, so they are rolled back together.
bool is_local_cluster(const NodeConfig& config);

struct SupervisorContext {
  const NodeConfig& config;
  EtcdClient& etcd;
  std::uint64_t incarnation = 0;
  std::string lease_prefix;  ///< With a node's ID, the key that its lease holds.
  std::function<ClusterState()> get_cluster_state;
  std::function<std::optional<NodeAddress>(const std::string& peer_url)> find_member_address;
  std::function<VoterList()> get_latest_voters;
  std::function<Generation()> get_generation;  ///< The latest one that the node has heard of.
  std::function<bool()> has_stored_records;
};

/// Observes this node's etcd member, and carries out the decisions of a MemberPolicy.
class EtcdSupervisor {
 public:
  EtcdSupervisor(const SupervisorContext& context, Transport& transport);
  ~EtcdSupervisor();

  /// Becomes true once the member can vote, or the node turns out not to be a voter. Thread-safe.
  bool is_ready() const { return is_ready_; }

  /// For a hung disk, on which the member would give its outdated member list to every learner. Thread-safe.
  void kill_member() { member_.kill_process(); }

  /// See LocalMember::replace_database. Afterwards this supervisor starts no member. Thread-safe.
  void replace_database(const ImportSource& prepare_import);

 private:
  void supervise_member();
  void complete_report(VoterReport& report) const;
  bool handle_requests();
  MemberObservation observe_member(const VoterReport& self);
  void start_member(const MemberObservation& observation);
  void join_cluster();
  void leave_cluster();
  std::uint64_t confirm_member_id();
  void monitor_member(const VoterReport& self);
  void scrub_database();
  void carry_out_action(const RunningAction& action);
  void record_member_list(const std::vector<EtcdMember>& etcd_members);
  void log_wait_reason(const std::string& reason);
  void expire_if_unreachable(const KnownMember& former_leader);

  const SupervisorContext context_;
  const NodeFiles files_;
  EtcdClient local_etcd_;
  MemberRequests requests_;
  std::atomic<bool> is_ready_ = false;
  std::atomic<bool> is_voting_ = false;
  std::atomic<bool> is_damaged_ = false;
  std::atomic<Clock::time_point> vote_time_ = Clock::now();  // When the member last had or needed no vote.

  std::mutex mutex_;  // Guards the members below, against the destructor and replace_database.
  LocalMember member_;
  MemberPolicy policy_;
  Clock::time_point next_check_time_;
  std::uint64_t leader_id_ = 0;
  MemberStatus status_;  // Of the latest check; empty if that was not answered.
  std::string wait_reason_;
  PeriodicTask task_;
};

}  // namespace dfamin
