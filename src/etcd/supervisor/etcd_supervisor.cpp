#include "etcd/supervisor/etcd_supervisor.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "config/credentials.h"
#include "etcd/client/etcd_gateway.h"
#include "etcd/client/mirror_snapshot.h"
#include "etcd/supervisor/disk_seal.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kStartPollInterval = 50ms;
constexpr auto kCheckInterval = 500ms;
constexpr auto kLocalTimeout = 1s;
constexpr auto kScrubInterval = 60s;
constexpr auto kScrubRetryInterval = 3s;
/// About 20 s. Checks are counted instead of time, because the whole machine may have been paused.
constexpr unsigned kMaxUnansweredCount = 5;
/// For a member's first answer while a quorum exists. A learner may also wait for four silent members.
constexpr auto kStartTimeout = 20s;
constexpr auto kLearnerStartTimeout = 120s;
constexpr std::size_t kBootstrapTokenBytes = 16;
constexpr auto kVoteTimeout = 10s;
constexpr auto kElectionTimeout = 10s;
/// A member stays stopped for as long again, so that no other starts on an outdated report.
constexpr auto kYieldDuration = 5s;
constexpr auto kDamageReportDuration = 5s;
/// Two rounds of voter discovery, in which the nodes of a later membership contact this one.
constexpr auto kDiscoveryDuration = 5s;

/// `cluster up` gives all nodes one host 127.X.Y.1 and one directory, so they are rolled back together.
bool is_local_cluster(const NodeConfig& config) {
  return config.address.host.starts_with("127.") && config.address.host.ends_with(".1");
}

/// Whether `action` would be the same if all known voters had been rolled back to before a `cluster add`.
bool may_predate_growth(const MemberAction& action, const MemberObservation& observation) {
  if (action.kind == MemberAction::kBootstrap) return action.bootstrap_token.empty();
  return action.kind == MemberAction::kRestart && observation.self.disk != DiskState::kIntact &&
         std::ranges::count(observation.peers, DiskState::kIntact, &VoterReport::disk) == 0;
}

}  // namespace

EtcdSupervisor::EtcdSupervisor(const SupervisorContext& context, Transport& transport)
    : context_(context),
      files_(context.config),
      local_etcd_({.endpoints = {context.config.address.get_etcd_client_url()},
                   .credentials = context.config.credentials,
                   .timeout = kLocalTimeout,
                   .tracks_history = false}),
      transport_(transport),
      member_(context.config, context.incarnation, transport,
              std::bind_front(&EtcdSupervisor::complete_report, this)),
      discovery_deadline_(Clock::now() + kDiscoveryDuration),
      task_("etcd supervisor", kStartPollInterval, [this] {
        const std::lock_guard lock(mutex_);
        if (Clock::now() < next_check_time_) return;
        next_check_time_ = Clock::now() + kCheckInterval;
        try {
          supervise_member();
        } catch (const UnavailableError& error) {
          log_wait_reason(error.what());
        }
      }) {}

EtcdSupervisor::~EtcdSupervisor() {
  local_etcd_.get_gateway().abort_calls();
  const std::lock_guard lock(mutex_);
  next_check_time_ = Clock::time_point::max();
  try {
    renew_seal(files_, status_.raft_index);
    member_.stop_process();  // Before task_ ends, so that a leader can hand over.
    record_log_end(files_);
  } catch (const std::exception& error) {
    spdlog::warn("cannot seal the etcd directory: {}", error.what());
  }
}

void EtcdSupervisor::replace_database(Generation generation,
                                      const std::function<void(EtcdClient&)>& import_records) {
  const std::lock_guard lock(mutex_);
  member_.replace_database(generation, import_records);
  status_ = {};
  next_check_time_ = Clock::time_point::max();
}

void EtcdSupervisor::complete_report(VoterReport& report) const {
  report.recorded_voters = context_.get_latest_voters();
  report.is_yielding = Clock::now() < yield_deadline_.load();
  report.is_connected = context_.get_cluster_state().is_connected;
  report.is_vote_overdue = Clock::now() > vote_time_.load() + kVoteTimeout;
  report.is_voting = report.is_running && is_voting_;
  report.is_damaged = is_damaged_;
}

/// Returns true if the member must be neither started nor called.
bool EtcdSupervisor::handle_requests() {
  const VoterReport self = member_.get_report();
  requests_.handle_request(MemberRequest::kConfirmDisk, [&] {
    if (self.disk != DiskState::kRebooted) return;
    member_.mark_intact();
    spdlog::warn("the operator states that the disk of this node was not rolled back");
  });
  requests_.handle_request(MemberRequest::kConfirmVoters, [this] { member_.confirm_voters(); });
  requests_.handle_request(MemberRequest::kYield, [&] {
    // Two members that differ can elect a leader, but their nodes get no lease until a third one starts.
    if (!self.is_running || self.has_leader) return;
    member_.stop_process();
    member_.record_leader(false);
    member_.mark_rebooted();
    // This node may now reach only one member. If it renewed its lease, it would delay requests and jobs.
    context_.etcd.get_gateway().record_missing_witness();
    has_yielded_intact_ = self.disk == DiskState::kIntact;
    yield_deadline_ = Clock::now() + kYieldDuration;
    spdlog::info("stopped the etcd member, which serves no node, so that a waiting voter can start");
  });
  const auto stop_for_removal = [this] {
    member_.stop_process();
    exit_count_ = 1;  // A restart first asks whether the member still exists.
  };
  return requests_.handle_request(MemberRequest::kStopForRemoval, stop_for_removal) ||
         requests_.handle_request(MemberRequest::kExpectRemoval, [] {}) ||
         Clock::now() < yield_deadline_.load() + kYieldDuration;
}

/// Asks running voters to yield, or ends this member's own yielding. Returns true if `observation` is
/// outdated.
bool EtcdSupervisor::resolve_missing_leader(const MemberObservation& observation) {
  const auto& [self, peers] = std::tie(observation.self, observation.peers);
  const auto is_intact = [](const VoterReport& report) { return report.disk == DiskState::kIntact; };
  if (std::exchange(has_yielded_intact_, false) &&
      peers.size() + 1 == list_possible_members(self, peers).size() &&
      std::ranges::all_of(peers, is_intact)) {
    member_.mark_intact();
    return true;
  }
  if (self.disk == DiskState::kEmpty || is_intact(self) ||
      std::ranges::any_of(peers, &VoterReport::is_connected)) {
    gate_wait_start_time_.reset();
    return false;
  }
  const std::vector<NodeId> node_ids = list_voters_to_stop(self, peers);
  if (node_ids.empty() || !gate_wait_start_time_) gate_wait_start_time_ = Clock::now();
  // The timeout grows, in case the voters are merely slow.
  if (Clock::now() > *gate_wait_start_time_ + (1 + yield_request_count_) * kElectionTimeout) {
    send_member_request(transport_, node_ids, MemberRequest::kYield);
    gate_wait_start_time_.reset();
    ++yield_request_count_;
    return true;
  }
  return false;
}

void EtcdSupervisor::supervise_member() {
  if (member_.reap_process()) {
    spdlog::warn("the etcd member has exited");
    next_check_time_ = Clock::now() + std::min(exit_count_++, 20U) * kCheckInterval;
    return;
  }
  if (member_.is_superseded(context_.get_generation())) {
    member_.erase_directory();
    is_damaged_ = false;
    spdlog::info("event=etcd_member_erased: the cluster continues with another etcd");
  }
  if (handle_requests()) return;
  const VoterReport self = member_.get_report();
  if (self.has_leader || !self.is_connected || !context_.get_cluster_state().is_desired_voter)
    vote_time_ = Clock::now();
  const absl::Cleanup clear_request = [&] {
    if (self.is_bootstrap_requested) member_.clear_bootstrap_request();
  };
  if (self.is_running) return monitor_member(self);
  next_scrub_time_ = {};
  unanswered_count_.reset();
  start_wait_time_ = Clock::now();
  is_voting_ = false;
  status_ = {};
  const MemberObservation observation = observe_member(self);
  if (!resolve_missing_leader(observation)) start_member(observation);
}

MemberObservation EtcdSupervisor::observe_member(const VoterReport& self) {
  MemberObservation observation{.self = self, .exit_count = exit_count_, .is_damaged = is_damaged_};
  if (self.disk == DiskState::kEmpty) {
    if (may_bootstrap_ && std::ranges::count(context_.config.initial_voters, self.node_id) > 0) {
      observation.bootstrap_members = context_.config.initial_voters;
      observation.peers = member_.collect_peer_reports(get_initial_members(context_.config));
      may_bootstrap_ = !self.has_joined;
      next_check_time_ = Clock::now();
    }
  } else if (self.disk != DiskState::kIntact) {
    const std::vector<KnownMember> known_members = list_possible_members(self, {});
    observation.peers = member_.collect_peer_reports(known_members);
    const std::vector<KnownMember> members = list_possible_members(self, observation.peers);
    if (members != known_members) observation.peers = member_.collect_peer_reports(members);
  } else if (exit_count_ > 0 && (self.is_connected || context_.get_cluster_state().is_removed)) {
    try {
      observation.confirmed_member_id = confirm_member_id();  // etcd exits when its member is removed.
    } catch (const UnavailableError& error) {
      spdlog::debug("the quorum needs this member: {}", error.what());
    }
  }
  observation.cluster = context_.get_cluster_state();
  return observation;
}

void EtcdSupervisor::start_member(const MemberObservation& observation) {
  const MemberAction action = choose_member_action(observation);
  if (Clock::now() < discovery_deadline_ && !is_local_cluster(context_.config) &&
      may_predate_growth(action, observation))
    return log_wait_reason("it first listens for nodes that know later voters");
  const auto& [kind, reason, token] = action;
  if (kind == MemberAction::kStayOut || kind == MemberAction::kBootstrap ||
      observation.self.disk == DiskState::kIntact)
    is_ready_ = true;
  switch (kind) {
    case MemberAction::kStayOut:
      return;
    case MemberAction::kWait:
      return log_wait_reason(reason);
    case MemberAction::kRestart:
      if (may_predate_growth(action, observation) && !std::exchange(has_raised_term_, true))
        raise_raft_term(files_.etcd_directory);
      return member_.restart_process();
    case MemberAction::kLeave:
      leave_cluster();
      return spdlog::info("removed this node's etcd member: {}", reason);
    case MemberAction::kJoin:
      return join_cluster();
    case MemberAction::kBootstrap:
      if (!token.empty()) return member_.start_as_bootstrap_member(token, {});
      return member_.start_as_bootstrap_member(generate_token(kBootstrapTokenBytes), observation.peers);
  }
}

void EtcdSupervisor::join_cluster() {
  leave_cluster();
  next_check_time_ = Clock::now() + kCheckInterval;
  const std::vector<EtcdMember> members =
      add_learner(context_.etcd, context_.config.address.get_etcd_peer_url());
  member_.start_as_learner(members, context_.etcd.get_generation());
  is_joining_ = true;
  record_member_list(members);
  spdlog::info("joining etcd as a learner");
}

/// The directory is erased only after a quorum without this member has committed an entry.
void EtcdSupervisor::leave_cluster() {
  may_bootstrap_ = false;
  if (const std::uint64_t member_id = confirm_member_id())
    remove_member(context_.etcd, member_id, Clock::now() + kMaxRemovalPlanAge);
  member_.erase_directory();
  is_damaged_ = false;
  next_check_time_ = Clock::now();
}

std::uint64_t EtcdSupervisor::confirm_member_id() {
  confirm_quorum(context_.etcd);
  for (const EtcdMember& member : list_members(context_.etcd)) {
    if (member.peer_url == context_.config.address.get_etcd_peer_url()) return member.id;
  }
  return 0;
}

void EtcdSupervisor::monitor_member(const VoterReport& self) {
  MemberStatus status;
  try {
    // The growing timeout tells an overloaded member from a hung one.
    status = fetch_member_status(local_etcd_, (1 + unanswered_count_.value_or(0)) * kLocalTimeout);
    unanswered_count_ = 0;
  } catch (const UnavailableError& error) {
    spdlog::debug("{}", error.what());  // etcd serves no client before it has had a leader.
    stop_member_if_hung();
  }
  // The destructor aborts a running check, and then needs the index to renew the seal.
  if (status.raft_index == 0) status.raft_index = status_.raft_index;
  status_ = status;
  is_voting_ = status.leader_id != 0 && !status.is_learner;
  gate_wait_start_time_.reset();
  // A member that cannot campaign, such as a learner, never forgets its last leader.
  member_.record_leader(is_voting_ && context_.get_cluster_state().is_connected);
  // A learner that has its log can vote, although it may serve no client for another 7 s.
  if (status.leader_id != 0) is_joining_ = status.is_learner;
  if (const RaftLogSummary log = member_.get_report().log; is_joining_ && log.position.index > 0) {
    promote_learner(context_.etcd, log.member_id);
    is_joining_ = false;
    is_ready_ = true;
  }
  if (status.leader_id == 0) return;
  may_bootstrap_ = false;
  exit_count_ = 0;
  is_ready_ = true;
  record_member_list(list_members(local_etcd_));
  if (status.has_space_alarm) return maintain_database(local_etcd_, status);  // confirm_quorum would fail.
  if (self.disk != DiskState::kIntact) {
    confirm_quorum(local_etcd_);
    member_.mark_intact();
  }
  renew_seal(files_, status.raft_index);
  const std::uint64_t former_leader_id = std::exchange(leader_id_, status.leader_id);
  if (status.leader_id == status.member_id && former_leader_id != status.leader_id) {
    const auto former_leader = std::ranges::find(self.members, former_leader_id, &KnownMember::member_id);
    if (former_leader_id != 0 && former_leader != self.members.end()) expire_if_unreachable(*former_leader);
  }
  scrub_database();  // First, because repeating a compaction throws.
  if (is_damaged_) return stop_damaged_member(member_.get_report());
  maintain_database(local_etcd_, status);
  wait_reason_.clear();
}

void EtcdSupervisor::scrub_database() {
  if (is_damaged_ || Clock::now() < next_scrub_time_) return;
  next_scrub_time_ = Clock::now() + std::min(++scrub_attempt_count_ * kScrubRetryInterval, kScrubInterval);
  // The other keys can number in the hundreds of thousands, and the loss of one deletes no result.
  is_damaged_ = has_deviating_revision(context_.etcd, context_.config.address.get_etcd_client_url()) ||
                is_database_damaged(local_etcd_, context_.etcd, kMirroredPrefix) ||
                is_database_damaged(local_etcd_, context_.etcd, kScrubbedPrefix);
  scrub_attempt_count_ = 0;
  next_scrub_time_ = Clock::now() + kScrubInterval;
  if (!is_damaged_) return;
  damage_time_ = Clock::now();
  spdlog::error("the database of this node's etcd member is damaged; replacing the member");
}

/// Its Raft log is intact, so it votes while the quorum needs it. As the leader, it could send its database.
/// If it has done so, the damaged members are replaced one at a time.
void EtcdSupervisor::stop_damaged_member(const VoterReport& self) {
  std::vector<VoterReport> voters = member_.collect_peer_reports(self.members);
  std::erase_if(voters, std::not_fn(&VoterReport::is_voting));
  const auto intact_voter = std::ranges::find(voters, false, &VoterReport::is_damaged);
  if (intact_voter == voters.end()) return;
  if (status_.leader_id == status_.member_id)
    return transfer_leadership(local_etcd_, intact_voter->log.member_id);
  // A damaged peer that still counts on this member's vote has stopped by then.
  const bool is_damage_known = Clock::now() > damage_time_ + kDamageReportDuration;
  const auto keeps_voting = [&](const VoterReport& peer) {
    return !peer.is_damaged ||
           (is_damage_known && peer.node_id > self.node_id && peer.log.member_id != status_.leader_id);
  };
  if (2 * std::ranges::count_if(voters, keeps_voting) >
      std::ranges::count(self.members, false, &KnownMember::is_learner))
    member_.stop_process();
}

/// The node renews its lease through other members, so nobody else would notice the missing vote. The next
/// check restarts the member.
void EtcdSupervisor::stop_member_if_hung() {
  if (!context_.get_cluster_state().is_connected) start_wait_time_ = Clock::now();
  // The timeout grows, in case the member merely has a large database.
  const auto start_timeout = (1 + hung_start_count_) * (is_joining_ ? kLearnerStartTimeout : kStartTimeout);
  if (!unanswered_count_ && Clock::now() > start_wait_time_ + start_timeout) {
    ++hung_start_count_;
    member_.kill_process();
    return spdlog::warn("the etcd member has not answered within {} s of its start; restarting it",
                        start_timeout.count());
  }
  if (!unanswered_count_ || ++*unanswered_count_ < kMaxUnansweredCount) return;
  spdlog::warn("the etcd member has not answered {} checks; restarting it", *unanswered_count_);
  member_.stop_process();
}

void EtcdSupervisor::record_member_list(const std::vector<EtcdMember>& etcd_members) {
  std::vector<KnownMember> members;
  for (const EtcdMember& member : etcd_members) {
    const std::optional<NodeAddress> address = context_.find_member_address(member.peer_url);
    if (!address) return;  // The view lags behind.
    members.push_back({*address, member.id, member.is_learner});
  }
  member_.record_members(members);
}

/// A new leader extends all leases, which would nearly double the time to notice that its predecessor is
/// dead.
void EtcdSupervisor::expire_if_unreachable(const KnownMember& former_leader) {
  const auto alive = local_etcd_.get_key(context_.lease_prefix + std::to_string(former_leader.address.id));
  if (alive && member_.collect_peer_reports({former_leader}).empty())
    local_etcd_.revoke_lease(alive->lease, kLocalTimeout);
}

void EtcdSupervisor::log_wait_reason(const std::string& reason) {
  if (std::exchange(wait_reason_, reason) != reason) spdlog::info("the etcd member waits: {}", reason);
}

}  // namespace dfamin
