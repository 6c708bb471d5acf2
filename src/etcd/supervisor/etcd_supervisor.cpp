#include "etcd/supervisor/etcd_supervisor.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "config/credentials.h"
#include "etcd/client/etcd_gateway.h"
#include "etcd/client/mirror_snapshot.h"
#include "etcd/supervisor/identity_marker.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kStartPollInterval = 50ms;
constexpr auto kCheckInterval = 500ms;
constexpr auto kLocalTimeout = 1s;
constexpr auto kVoteTimeout = 10s;
/// Two rounds of voter discovery, in which the nodes of a later membership contact this one.
constexpr auto kDiscoveryDuration = 5s;

}  // namespace

bool is_local_cluster(const NodeConfig& config) {
  return config.address.host.starts_with("127.") && config.address.host.ends_with(".1");
}

EtcdSupervisor::EtcdSupervisor(const SupervisorContext& context, Transport& transport)
    : context_(context),
      files_(context.config),
      local_etcd_({.endpoints = {context.config.address.get_etcd_client_url()},
                   .credentials = context.config.credentials,
                   .timeout = kLocalTimeout,
                   .tracks_history = false}),
      requests_(transport),
      member_(context.config, context.incarnation, transport,
              std::bind_front(&EtcdSupervisor::complete_report, this)),
      policy_(is_local_cluster(context.config) ? Clock::now() : Clock::now() + kDiscoveryDuration),
      task_("etcd supervisor", kStartPollInterval, [this] {
        const std::lock_guard lock(mutex_);
        if (Clock::now() < next_check_time_) return;
        next_check_time_ = Clock::now() + kCheckInterval;
        const absl::Cleanup publish_state = [this] {
          is_ready_ = policy_.is_ready();
          is_damaged_ = policy_.is_damaged();
        };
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
    renew_marker(files_, status_.raft_index);
    member_.stop_process();  // Before task_ ends, so that a leader can hand over.
    record_log_end(files_);
  } catch (const std::exception& error) {
    spdlog::warn("cannot write the identity marker of the etcd directory: {}", error.what());
  }
}

void EtcdSupervisor::replace_database(const ImportSource& prepare_import) {
  const std::lock_guard lock(mutex_);
  member_.replace_database(prepare_import);
  status_ = {};
  next_check_time_ = Clock::time_point::max();
}

void EtcdSupervisor::complete_report(VoterReport& report) const {
  report.recorded_voters = context_.get_latest_voters();
  report.has_stored_records = context_.has_stored_records();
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
  requests_.handle_request(MemberRequest::kScrub, [this] { policy_.advance_scrub(Clock::now()); });
  const auto stop_for_removal = [this] {
    member_.stop_process();
    policy_.record_stop_for_removal();
  };
  return requests_.handle_request(MemberRequest::kStopForRemoval, stop_for_removal) ||
         requests_.handle_request(MemberRequest::kExpectRemoval, [] {});
}

void EtcdSupervisor::supervise_member() {
  if (member_.reap_process()) {
    spdlog::warn("the etcd member has exited");
    next_check_time_ = Clock::now() + policy_.record_exit() * kCheckInterval;
    return;
  }
  if (member_.is_superseded(context_.get_generation())) {
    member_.erase_directory();
    policy_.record_erasure();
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
  is_voting_ = false;
  status_ = {};
  start_member(observe_member(self));
}

MemberObservation EtcdSupervisor::observe_member(const VoterReport& self) {
  MemberObservation observation{.self = self};
  if (self.disk == DiskState::kEmpty) {
    if (policy_.may_bootstrap() && std::ranges::count(context_.config.initial_voters, self.node_id) > 0) {
      observation.bootstrap_members = context_.config.initial_voters;
      observation.peers = member_.collect_peer_reports(get_initial_members(context_.config));
      next_check_time_ = Clock::now();
    }
  } else if (self.disk != DiskState::kIntact) {
    const std::vector<KnownMember> known_members = list_possible_members(self, {});
    observation.peers = member_.collect_peer_reports(known_members);
    const std::vector<KnownMember> members = list_possible_members(self, observation.peers);
    if (members != known_members) observation.peers = member_.collect_peer_reports(members);
  } else if (policy_.has_exited() && (self.is_connected || context_.get_cluster_state().is_removed)) {
    try {
      observation.confirmed_member_id = confirm_member_id();  // etcd exits when its member is removed.
    } catch (const UnavailableError& error) {
      spdlog::debug("the quorum needs this member: {}", error.what());
    }
  }
  if (self.disk == DiskState::kIntact &&
      self.recorded_voters.get_required_id_count() > context_.config.initial_hosts.size())
    observation.peers = member_.collect_peer_reports(self.members);  // One may be of a fork.
  observation.cluster = context_.get_cluster_state();
  return observation;
}

void EtcdSupervisor::start_member(const MemberObservation& observation) {
  const auto [kind, reason, token] = policy_.choose_start(observation, Clock::now());
  switch (kind) {
    case MemberAction::kStayOut:
      return;
    case MemberAction::kWait:
      return log_wait_reason(reason);
    case MemberAction::kRestart:
      return member_.restart_process();
    case MemberAction::kLeave:
      leave_cluster();
      return spdlog::info("removed this node's etcd member: {}", reason);
    case MemberAction::kJoin:
      return join_cluster();
    case MemberAction::kBootstrap:
      if (!token.empty()) return member_.start_as_bootstrap_member(token, {});
      return member_.start_as_bootstrap_member(generate_token(kClusterTokenBytes), observation.peers);
  }
}

void EtcdSupervisor::join_cluster() {
  leave_cluster();
  next_check_time_ = Clock::now() + kCheckInterval;
  if (list_members(context_.etcd).size() >= kMaxEtcdMemberCount)
    return log_wait_reason("the coordinator first removes a voter");
  const std::vector<EtcdMember> members =
      add_learner(context_.etcd, context_.config.address.get_etcd_peer_url());
  if (members.size() > kMaxEtcdMemberCount) return leave_cluster();  // Another node has joined since.
  member_.start_as_learner(members, context_.etcd.get_generation());
  policy_.record_learner_start();
  record_member_list(members);
  spdlog::info("joining etcd as a learner");
}

/// The directory is erased only after a quorum without this member has committed an entry.
void EtcdSupervisor::leave_cluster() {
  if (const std::uint64_t member_id = confirm_member_id())
    remove_member(context_.etcd, member_id, Clock::now() + kMaxRemovalPlanAge);
  member_.erase_directory();
  policy_.record_erasure();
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
    status = fetch_member_status(local_etcd_, policy_.get_status_timeout());
    policy_.observe_status(status.leader_id != 0, status.is_learner);
  } catch (const UnavailableError& error) {
    spdlog::debug("{}", error.what());  // etcd serves no client before it has had a leader.
    carry_out_action(policy_.observe_silence(context_.get_cluster_state().is_connected, Clock::now()));
  }
  // The destructor aborts a running check, and then needs the index to renew the marker.
  if (status.raft_index == 0) status.raft_index = status_.raft_index;
  status_ = status;
  is_voting_ = status.leader_id != 0 && !status.is_learner;
  // A member that cannot campaign, such as a learner, never forgets its last leader.
  member_.record_leader(is_voting_ && context_.get_cluster_state().is_connected);
  // A learner that has its log can vote, although it may serve no client for another 7 s.
  if (const RaftLogSummary log = member_.get_report().log;
      policy_.is_learner() && log.position.index > 0 && !context_.get_cluster_state().is_removed) {
    promote_learner(context_.etcd, log.member_id);
    policy_.record_promotion();
  }
  if (status.leader_id == 0) return;
  is_ready_ = policy_.is_ready();  // The calls below may take seconds.
  record_member_list(list_members(local_etcd_));
  if (status.has_space_alarm) return maintain_database(local_etcd_, status);  // confirm_quorum would fail.
  if (self.disk != DiskState::kIntact) {
    confirm_quorum(local_etcd_);
    member_.mark_intact();
  }
  renew_marker(files_, status.raft_index);
  const std::uint64_t former_leader_id = std::exchange(leader_id_, status.leader_id);
  if (status.leader_id == status.member_id && former_leader_id != status.leader_id) {
    const auto former_leader = std::ranges::find(self.members, former_leader_id, &KnownMember::member_id);
    if (former_leader_id != 0 && former_leader != self.members.end()) expire_if_unreachable(*former_leader);
  }
  scrub_database();  // First, because repeating a compaction throws.
  if (policy_.is_damaged()) {
    const VoterReport report = member_.get_report();
    const std::vector<VoterReport> peers = member_.collect_peer_reports(report.members);
    return carry_out_action(policy_.choose_damage_action(report, peers, status.leader_id, Clock::now()));
  }
  maintain_database(local_etcd_, status);
  wait_reason_.clear();
}

void EtcdSupervisor::scrub_database() {
  if (!policy_.begin_scrub(Clock::now())) return;
  // The other keys can number in the hundreds of thousands, and the loss of one deletes no result.
  const bool is_damaged =
      has_deviating_revision(context_.etcd, context_.config.address.get_etcd_client_url()) ||
      is_database_damaged(local_etcd_, context_.etcd, kMirroredPrefix) ||
      is_database_damaged(local_etcd_, context_.etcd, kScrubbedPrefix);
  policy_.record_scrub(is_damaged, Clock::now());
  is_damaged_ = is_damaged;  // Before the member asks its peers.
  if (is_damaged) spdlog::error("the database of this node's etcd member is damaged; replacing the member");
}

/// The next check restarts or replaces a stopped member.
void EtcdSupervisor::carry_out_action(const RunningAction& action) {
  if (!action.reason.empty()) spdlog::warn("the etcd member {}; restarting it", action.reason);
  if (action.kind == RunningAction::kKill) member_.kill_process();
  if (action.kind == RunningAction::kStop) member_.stop_process();
  if (action.kind == RunningAction::kTransferLeadership) transfer_leadership(local_etcd_, action.member_id);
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
