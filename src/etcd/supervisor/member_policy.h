// The decisions of an EtcdSupervisor: a state machine without a clock, sockets or files.
#pragma once

#include "base/clock.h"
#include "etcd/supervisor/member_action.h"

namespace dfamin {

struct RunningAction {
  enum Kind : std::uint8_t { kContinue, kKill, kStop, kTransferLeadership };
  Kind kind = kContinue;
  std::string reason;           ///< Of a hung member.
  std::uint64_t member_id = 0;  ///< Of the next leader.
};

/// The caller reports what it observes of one node's member, and carries out the returned actions.
class MemberPolicy {
 public:
  /// Before `discovery_deadline`, the nodes of a later membership may still contact this one.
  explicit MemberPolicy(Clock::time_point discovery_deadline) : discovery_deadline_(discovery_deadline) {}

  /// Whether the member can vote, or the node has turned out not to be a voter.
  bool is_ready() const { return is_ready_; }
  bool is_damaged() const { return is_damaged_; }

  // While the member is stopped.
  /// Returns how many checks to skip.
  unsigned record_exit();
  /// A restart then first asks whether the member still exists.
  void record_stop_for_removal() { exit_count_ = 1; }
  bool has_exited() const { return exit_count_ > 0; }
  bool may_bootstrap() const { return may_bootstrap_; }
  /// Sets the fields of `observation` that come from earlier events.
  MemberAction choose_start(MemberObservation observation, Clock::time_point now);
  void record_erasure() { is_damaged_ = false; }
  void record_learner_start() { is_learner_ = true; }

  // While it runs.
  /// Grows, to tell an overloaded member from a hung one.
  std::chrono::seconds get_status_timeout() const;
  RunningAction observe_silence(bool is_connected, Clock::time_point now);
  void observe_status(bool has_leader, bool is_learner);
  bool is_learner() const { return is_learner_; }
  void record_promotion();

  /// Returns whether to compare the database with the others now. Without record_scrub, it is soon repeated.
  bool begin_scrub(Clock::time_point now);
  void record_scrub(bool is_damaged, Clock::time_point now);
  /// Another node has seen members contradict each other.
  void advance_scrub(Clock::time_point now);
  /// Requires is_damaged. `peers` are the reports of the other members.
  RunningAction choose_damage_action(const VoterReport& self, std::vector<VoterReport> peers,
                                     std::uint64_t leader_id, Clock::time_point now) const;

 private:
  Clock::time_point discovery_deadline_;
  bool is_ready_ = false;
  bool may_bootstrap_ = true;
  bool is_learner_ = false;
  unsigned exit_count_ = 0;                   // Since the member last had a leader.
  std::optional<unsigned> unanswered_count_;  // Of consecutive checks; unset until one is answered.
  Clock::time_point start_wait_time_;         // Since when the member has run beside a quorum.
  int hung_start_count_ = 0;
  Clock::time_point next_scrub_time_;
  Clock::time_point scrub_time_;  // Of the latest one that was completed.
  int scrub_attempt_count_ = 0;
  bool is_damaged_ = false;
};

}  // namespace dfamin
