#include "cluster/membership/etcd_supervisor.h"

#include "cluster/membership/records.h"
#include "config/credentials.h"
#include "etcd/client/etcd_gateway.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kStartPollInterval = 50ms;
constexpr auto kCheckInterval = 500ms;
constexpr auto kLocalTimeout = 1s;
constexpr auto kScrubInterval = 60s;
constexpr auto kScrubRetryInterval = 3s;
/// After this many exits in a row, the member's directory counts as damaged.
constexpr unsigned kMaxExitCount = 3;
/// About 20 s. Checks are counted instead of time, because the whole machine may have been paused.
constexpr unsigned kMaxUnansweredCount = 5;
constexpr std::size_t kBootstrapTokenBytes = 16;

bool has_lost_voter(const ClusterView& view) {
  return std::ranges::any_of(view.nodes, [&](const auto& entry) {
    return entry.second.voter && !entry.second.alive && !view.desired_voters.contains(entry.first);
  });
}

}  // namespace

EtcdSupervisor::EtcdSupervisor(const MembershipContext& context, Transport& transport)
    : context_(context),
      files_(context.config),
      local_etcd_({.endpoints = {context.config.address.get_etcd_client_url()},
                   .credentials = context.config.credentials,
                   .timeout = kLocalTimeout}),
      member_(context.config, context.registration.get_incarnation(), transport),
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
  member_.stop_process();  // Before task_ ends, so that a leader can hand over.
}

void EtcdSupervisor::supervise_member() {
  if (member_.reap_process()) {
    spdlog::warn("the etcd member has exited");
    next_check_time_ = Clock::now() + std::min(exit_count_++, 20U) * kCheckInterval;
    return;
  }
  const VoterReport self = member_.get_report();
  if (self.is_running) return monitor_member(self);
  next_scrub_time_ = {};
  unanswered_count_.reset();
  if (is_damaged_) {
    leave_cluster();
    is_damaged_ = false;
  } else if (self.disk == DiskState::kEmpty) {
    start_empty_member(self);
  } else if (std::filesystem::exists(files_.recovery_marker)) {
    spdlog::warn("restarting etcd with this node as the only voter, as the operator requested");
    member_.restart_process(/*as_only_voter=*/true);
  } else if (self.disk == DiskState::kIntact) {
    is_ready_ = true;
    restart_intact_member(self);
  } else {
    restart_uncertain_member(self);
  }
}

void EtcdSupervisor::start_empty_member(const VoterReport& self) {
  const auto view = context_.views.get_value();
  if (bootstrap_cluster(self) || (view->revision != 0 && !view->desired_voters.contains(self.node_id))) {
    is_ready_ = true;
  } else if (has_lost_voter(*view)) {
    log_wait_reason("the coordinator first removes the lost voters, for which a new member would wait");
  } else if (view->revision != 0) {
    join_cluster();
  }
}

/// The first initial voter generates the token, and the others adopt it. Returns whether the member has
/// started.
bool EtcdSupervisor::bootstrap_cluster(const VoterReport& self) {
  const std::vector<NodeId>& voters = context_.config.initial_voters;
  if (std::ranges::count(voters, self.node_id) == 0 || !may_be_founder_) return false;
  const std::vector<VoterReport> peers = member_.collect_peer_reports(get_initial_members(context_.config));
  const bool is_new = is_cluster_new(self, peers, voters.size());
  std::vector<std::uint64_t> incarnations;
  std::string token;
  for (const VoterReport& peer : peers) {
    incarnations.push_back(peer.incarnation);
    // The others may have formed their quorum first. A founding process knows that its member has never
    // voted.
    const bool is_late_founder =
        exit_count_ == 0 && std::ranges::count(peer.founding_incarnations, self.incarnation) > 0;
    if (token.empty() && (is_new || is_late_founder)) token = peer.bootstrap_token;
  }
  if (!token.empty()) {
    member_.start_as_founder(token, {});
  } else if (is_new && self.node_id == voters.front()) {
    member_.start_as_founder(generate_token(kBootstrapTokenBytes), incarnations);
  } else {
    may_be_founder_ = !self.has_joined;
    next_check_time_ = Clock::now();
    log_wait_reason(
        self.has_joined
            ? fmt::format("its directory is empty and {} exists, so it needs a quorum of the other voters",
                          files_.joined_marker.string())
            : fmt::format("creating the cluster needs all of the nodes {}", fmt::join(voters, ", ")));
    return false;
  }
  return true;
}

void EtcdSupervisor::join_cluster() {
  leave_cluster();
  next_check_time_ = Clock::now() + kCheckInterval;
  const std::vector<EtcdMember> members =
      add_learner(context_.etcd, context_.config.address.get_etcd_peer_url());
  member_.start_as_learner(members);
  is_joining_ = true;
  record_member_list(members);
  spdlog::info("joining etcd as a learner");
}

/// The directory is erased only after a quorum without this member has committed an entry.
void EtcdSupervisor::leave_cluster() {
  may_be_founder_ = false;
  if (const auto member_id = find_own_member_id()) remove_member(context_.etcd, *member_id);
  member_.erase_directory();
  next_check_time_ = Clock::now();
}

std::optional<std::uint64_t> EtcdSupervisor::find_own_member_id() {
  confirm_quorum(context_.etcd);
  for (const EtcdMember& member : list_members(context_.etcd)) {
    if (member.peer_url == context_.config.address.get_etcd_peer_url()) return member.id;
  }
  return std::nullopt;
}

void EtcdSupervisor::restart_intact_member(const VoterReport& self) {
  try {
    // etcd also exits when it learns that its member was removed.
    if (exit_count_ > 0 && context_.registration.is_connected() &&
        (exit_count_ >= kMaxExitCount || find_own_member_id() != self.log.member_id)) {
      leave_cluster();
      return;
    }
  } catch (const UnavailableError& error) {
    spdlog::debug("the quorum needs this member: {}", error.what());
  }
  member_.restart_process();
}

void EtcdSupervisor::restart_uncertain_member(const VoterReport& self) {
  std::vector<VoterReport> peers = member_.collect_peer_reports(self.members);
  const std::vector<KnownMember> members = find_newest_report(self, peers).members;
  if (members != self.members) peers = member_.collect_peer_reports(members);
  if (context_.registration.is_connected() || std::ranges::any_of(peers, &VoterReport::has_leader)) {
    leave_cluster();
    spdlog::info("removed this node's etcd member, whose directory may have been out of date");
  } else if (const auto obstacle = find_start_obstacle(self, peers)) {
    log_wait_reason("its directory may be out of date, and " + *obstacle);
  } else {
    member_.restart_process();
  }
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
  // A member that cannot campaign, such as a learner, never forgets its last leader.
  member_.record_leader(status.leader_id != 0 && !status.is_learner && context_.registration.is_connected());
  // A learner that has its log can vote, although it may serve no client for another 7 s.
  if (status.leader_id != 0) is_joining_ = status.is_learner;
  if (const RaftLogSummary log = member_.get_report().log; is_joining_ && log.position.index > 0) {
    promote_learner(context_.etcd, log.member_id);
    is_joining_ = false;
    is_ready_ = true;
  }
  if (status.leader_id == 0) return;
  may_be_founder_ = false;
  exit_count_ = 0;
  is_ready_ = true;
  record_member_list(list_members(local_etcd_));
  if (status.has_space_alarm) return maintain_database(local_etcd_, status);  // confirm_quorum would fail.
  if (std::filesystem::remove(files_.recovery_marker)) sync_directory(context_.config.runtime_directory);
  if (self.disk != DiskState::kIntact) {
    confirm_quorum(local_etcd_);
    member_.mark_intact();
  }
  const std::uint64_t former_leader_id = std::exchange(leader_id_, status.leader_id);
  if (status.leader_id == status.member_id && former_leader_id != status.leader_id) {
    const auto former_leader = std::ranges::find(self.members, former_leader_id, &KnownMember::member_id);
    if (former_leader_id != 0 && former_leader != self.members.end()) expire_if_unreachable(*former_leader);
  }
  maintain_database(local_etcd_, status);
  stop_member_if_damaged();
  wait_reason_.clear();
}

void EtcdSupervisor::stop_member_if_damaged() {
  if (Clock::now() < next_scrub_time_) return;
  next_scrub_time_ = Clock::now() + std::min(++scrub_attempt_count_ * kScrubRetryInterval, kScrubInterval);
  // The other keys can number in the hundreds of thousands, and the loss of one deletes no result.
  is_damaged_ = is_database_damaged(local_etcd_, context_.etcd, kMirroredPrefix) ||
                is_database_damaged(local_etcd_, context_.etcd, kScrubbedPrefix);
  scrub_attempt_count_ = 0;
  next_scrub_time_ = Clock::now() + kScrubInterval;
  if (!is_damaged_) return;
  spdlog::error("the database of this node's etcd member is damaged; replacing the member");
  member_.stop_process();
}

/// The node renews its lease through other members, so nobody else would notice the missing vote. The next
/// check restarts the member.
void EtcdSupervisor::stop_member_if_hung() {
  if (!unanswered_count_ || ++*unanswered_count_ < kMaxUnansweredCount) return;
  spdlog::warn("the etcd member has not answered {} checks; restarting it", *unanswered_count_);
  member_.stop_process();
}

void EtcdSupervisor::record_member_list(const std::vector<EtcdMember>& etcd_members) {
  const auto view = context_.views.get_value();
  std::vector<KnownMember> members;
  for (const EtcdMember& member : etcd_members) {
    const std::optional<NodeAddress> address =
        find_member_address(member.peer_url, *view, context_.config.seeds);
    if (!address) return;  // The view lags behind.
    members.push_back({*address, member.id, member.is_learner});
  }
  member_.record_members(members);
}

/// A new leader extends all leases, which would nearly double the time to notice that its predecessor is
/// dead.
void EtcdSupervisor::expire_if_unreachable(const KnownMember& former_leader) {
  const auto alive = local_etcd_.get_key(
      make_node_key(get_lease_prefix(context_.config.program_version), former_leader.address.id));
  if (alive && member_.collect_peer_reports({former_leader}).empty())
    local_etcd_.revoke_lease(alive->lease, kLocalTimeout);
}

void EtcdSupervisor::log_wait_reason(const std::string& reason) {
  if (std::exchange(wait_reason_, reason) != reason) spdlog::info("the etcd member waits: {}", reason);
}

}  // namespace dfamin
