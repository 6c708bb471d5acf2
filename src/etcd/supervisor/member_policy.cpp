#include "etcd/supervisor/member_policy.h"

#include <fmt/format.h>

#include <algorithm>

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMaxSkippedCheckCount = 20;
constexpr auto kStatusTimeout = 1s;
/// About 20 s. Checks are counted instead of time, because the whole machine may have been paused.
constexpr unsigned kMaxUnansweredCount = 5;
/// For a member's first answer while a quorum exists. A learner may also wait for four silent members.
constexpr auto kStartTimeout = 20s;
constexpr auto kLearnerStartTimeout = 120s;
constexpr auto kScrubInterval = 60s;
constexpr auto kScrubRetryInterval = 3s;
constexpr auto kDamageReportDuration = 5s;
constexpr auto kMaxForkWaitDuration = 30s;

/// Until it has rebuilt etcd, a fork from before a growth has the cluster ID, member IDs and Raft terms of
/// this member's history. Its members would append the log of that history to their own, and then write to
/// both.
bool has_unisolated_fork(const MemberObservation& observation) {
  return std::ranges::any_of(observation.peers, [&](const VoterReport& peer) {
    const EtcdHistory& history = peer.recorded_voters.history;
    return (peer.is_running || peer.disk == DiskState::kIntact) && history.generation.nonce == 0 &&
           !history.member_changes.covers_node_ids(observation.self.recorded_voters.get_required_id_count());
  });
}

/// Whether `action` would be the same if all known voters had been rolled back to before a `cluster add`.
bool may_predate_growth(const MemberAction& action, const MemberObservation& observation) {
  if (action.kind == MemberAction::kBootstrap) return action.bootstrap_token.empty();
  return action.kind == MemberAction::kRestart && observation.self.disk != DiskState::kIntact &&
         std::ranges::count(observation.peers, DiskState::kIntact, &VoterReport::disk) == 0;
}

}  // namespace

unsigned MemberPolicy::record_exit() { return std::min(exit_count_++, kMaxSkippedCheckCount); }

MemberAction MemberPolicy::choose_start(MemberObservation observation, Clock::time_point now) {
  next_scrub_time_ = {};
  unanswered_count_.reset();
  start_wait_time_ = now;
  if (!observation.bootstrap_members.empty()) may_bootstrap_ = !observation.self.has_joined;
  observation.exit_count = exit_count_;
  observation.is_damaged = is_damaged_;
  MemberAction action = choose_member_action(observation);
  if (now < discovery_deadline_ && may_predate_growth(action, observation))
    return {MemberAction::kWait, "it first listens for nodes that know later voters"};
  if (action.kind == MemberAction::kRestart && now < discovery_deadline_ + kMaxForkWaitDuration &&
      has_unisolated_fork(observation))
    return {MemberAction::kWait, "a fork from before a growth first replaces its etcd"};
  if (action.kind == MemberAction::kLeave || action.kind == MemberAction::kJoin) may_bootstrap_ = false;
  is_ready_ |= action.kind == MemberAction::kStayOut || action.kind == MemberAction::kBootstrap ||
               observation.self.disk == DiskState::kIntact;
  return action;
}

std::chrono::seconds MemberPolicy::get_status_timeout() const {
  return (1 + unanswered_count_.value_or(0)) * kStatusTimeout;
}

/// The node renews its lease through other members, so nobody else would notice the missing vote.
RunningAction MemberPolicy::observe_silence(bool is_connected, Clock::time_point now) {
  if (!is_connected) start_wait_time_ = now;
  // The timeout grows, in case the member merely has a large database.
  const auto start_timeout = (1 + hung_start_count_) * (is_learner_ ? kLearnerStartTimeout : kStartTimeout);
  if (!unanswered_count_ && now > start_wait_time_ + start_timeout) {
    ++hung_start_count_;
    return {RunningAction::kKill,
            fmt::format("has not answered within {} s of its start", start_timeout.count())};
  }
  if (!unanswered_count_ || ++*unanswered_count_ < kMaxUnansweredCount) return {};
  return {RunningAction::kStop, fmt::format("has not answered {} checks", *unanswered_count_)};
}

void MemberPolicy::observe_status(bool has_leader, bool is_learner) {
  unanswered_count_ = 0;
  if (!has_leader) return;
  is_learner_ = is_learner;
  is_ready_ |= !is_learner;
  may_bootstrap_ = false;
  exit_count_ = 0;
}

void MemberPolicy::record_promotion() {
  is_learner_ = false;
  is_ready_ = true;
}

bool MemberPolicy::begin_scrub(Clock::time_point now) {
  if (is_damaged_ || now < next_scrub_time_) return false;
  next_scrub_time_ = now + std::min(++scrub_attempt_count_ * kScrubRetryInterval, kScrubInterval);
  return true;
}

void MemberPolicy::record_scrub(bool is_damaged, Clock::time_point now) {
  is_damaged_ = is_damaged;
  scrub_attempt_count_ = 0;
  scrub_time_ = now;
  next_scrub_time_ = now + kScrubInterval;
}

void MemberPolicy::advance_scrub(Clock::time_point now) {
  next_scrub_time_ = std::min(next_scrub_time_, std::max(now, scrub_time_) + kScrubRetryInterval);
}

/// Its Raft log is intact, so it votes while the quorum needs it. As the leader, it could send its database.
/// If it has done so, the damaged members are replaced one at a time.
RunningAction MemberPolicy::choose_damage_action(const VoterReport& self, std::vector<VoterReport> peers,
                                                 std::uint64_t leader_id, Clock::time_point now) const {
  std::erase_if(peers, std::not_fn(&VoterReport::is_voting));
  const auto intact_voter = std::ranges::find(peers, false, &VoterReport::is_damaged);
  if (intact_voter == peers.end()) return {};
  if (leader_id == self.log.member_id)
    return {.kind = RunningAction::kTransferLeadership, .member_id = intact_voter->log.member_id};
  // A damaged peer that still counts on this member's vote has stopped by then.
  const bool is_damage_known = now > scrub_time_ + kDamageReportDuration;
  const auto keeps_voting = [&](const VoterReport& peer) {
    return !peer.is_damaged ||
           (is_damage_known && peer.node_id > self.node_id && peer.log.member_id != leader_id);
  };
  const bool is_spare = 2 * std::ranges::count_if(peers, keeps_voting) >
                        std::ranges::count(self.members, false, &KnownMember::is_learner);
  return {is_spare ? RunningAction::kStop : RunningAction::kContinue};
}

}  // namespace dfamin
