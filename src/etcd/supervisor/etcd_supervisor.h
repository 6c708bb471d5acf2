#pragma once

#include "base/clock.h"
#include "base/periodic_task.h"
#include "etcd/supervisor/local_member.h"
#include "etcd/supervisor/member_action.h"
#include "etcd/supervisor/member_requests.h"

namespace dfamin {

struct SupervisorContext {
  const NodeConfig& config;
  EtcdClient& etcd;
  std::uint64_t incarnation = 0;
  std::string lease_prefix;  ///< With a node's ID, the key that its lease holds.
  std::function<ClusterState()> get_cluster_state;
  std::function<std::optional<NodeAddress>(const std::string& peer_url)> find_member_address;
  std::function<VoterList()> get_latest_voters;
  std::function<Generation()> get_generation;  ///< The latest one that the node has heard of.
};

/// Carries out choose_member_action while this node's etcd member is stopped, and monitors it while it runs.
class EtcdSupervisor {
 public:
  EtcdSupervisor(const SupervisorContext& context, Transport& transport);
  ~EtcdSupervisor();

  /// Becomes true once the member can vote, or the node turns out not to be a voter. Thread-safe.
  bool is_ready() const { return is_ready_; }

  /// For a hung disk, on which the member would give its outdated member list to every learner. Thread-safe.
  void kill_member() { member_.kill_process(); }

  /// See LocalMember::replace_database. Afterwards this supervisor starts no member. Thread-safe.
  void replace_database(Generation generation, const std::function<void(EtcdClient&)>& import_records);

 private:
  void supervise_member();
  void complete_report(VoterReport& report) const;
  bool handle_requests();
  bool resolve_missing_leader(const MemberObservation& observation);
  MemberObservation observe_member(const VoterReport& self);
  void start_member(const MemberObservation& observation);
  void join_cluster();
  void leave_cluster();
  std::uint64_t confirm_member_id();
  void monitor_member(const VoterReport& self);
  void stop_member_if_hung();
  void scrub_database();
  void stop_damaged_member(const VoterReport& self);
  void record_member_list(const std::vector<EtcdMember>& etcd_members);
  void log_wait_reason(const std::string& reason);
  void expire_if_unreachable(const KnownMember& former_leader);

  const SupervisorContext context_;
  const NodeFiles files_;
  EtcdClient local_etcd_;
  Transport& transport_;
  MemberRequests requests_{transport_};
  std::atomic<bool> is_ready_ = false;
  std::atomic<bool> is_voting_ = false;
  std::atomic<bool> is_damaged_ = false;
  std::atomic<Clock::time_point> vote_time_ = Clock::now();  // When the member last had or needed no vote.
  std::atomic<Clock::time_point> yield_deadline_{};          // Zero unless the member has yielded.

  std::mutex mutex_;  // Guards the members below, against the destructor and replace_database.
  LocalMember member_;
  Clock::time_point discovery_deadline_;
  Clock::time_point next_check_time_;
  Clock::time_point next_scrub_time_;
  Clock::time_point damage_time_;
  int scrub_attempt_count_ = 0;
  bool may_bootstrap_ = true;
  bool has_raised_term_ = false;
  bool is_joining_ = false;
  unsigned exit_count_ = 0;
  std::optional<unsigned> unanswered_count_;  // Of consecutive checks; unset until one is answered.
  Clock::time_point start_wait_time_;         // Since when the member has run beside a quorum.
  int hung_start_count_ = 0;
  std::uint64_t leader_id_ = 0;
  MemberStatus status_;  // Of the latest check; empty if that was not answered.
  std::optional<Clock::time_point> gate_wait_start_time_;
  int yield_request_count_ = 0;
  bool has_yielded_intact_ = false;
  std::string wait_reason_;
  PeriodicTask task_;
};

}  // namespace dfamin
