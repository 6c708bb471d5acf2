#include "node/rebuild_trigger.h"

#include <cstring>

#include "cluster/membership/outage_timers.h"
#include "cluster/membership/records.h"
#include "cluster/membership/stored_cluster_keys.h"
#include "etcd/supervisor/local_member.h"
#include "net/rpc.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr MethodId kStallReportMethod = 225;

constexpr auto kMeasurementInterval = 200ms;
constexpr Clock::duration kMaxMeasuredInterval = 1s;
/// A coordinator without a majority repeats its publication within this time.
constexpr auto kMaxRefusalInterval = 10s;
constexpr std::ptrdiff_t kPredecessorCount = 4;
constexpr auto kPredecessorTimeout = 1s;
constexpr auto kSurveyTimeout = 2s;
/// Longer than a survey, so that only a node whose surveys hang loses its turn.
constexpr auto kCandidacyDuration = 8s;
/// Then another member tries, in case the disk of this one hangs.
constexpr auto kMaxRebuildDuration = 60s;
constexpr auto kRetryInterval = 5s;
constexpr auto kLocalFailureInterval = 60s;
/// A failure after the promises stalls the cluster until another node has rebuilt etcd.
constexpr auto kLateFailureInterval = 10min;
/// A new etcd preallocates two log files of 64 MB.
constexpr std::uintmax_t kMinImportSpaceBytes = std::uintmax_t{160} << 20;

/// A recovery of an earlier release has a counter too, but the nodes do not follow it.
std::int64_t get_rebuild_counter(const Generation& generation) {
  return generation.nonce == 0 ? 0 : generation.counter;
}

}  // namespace

RebuildTrigger::RebuildTrigger(const NodeConfig& config, Transport& transport, Membership& membership,
                               RecordStore& store, RebuildFailures& failures)
    : config_(config),
      transport_(transport),
      membership_(membership),
      store_(store),
      failures_(failures),
      task_("measuring the stall", kMeasurementInterval, [this] { measure_stall(); }) {
  serve_calls(transport, kStallReportMethod, [this] { return make_report(); });
}

RebuildTrigger::~RebuildTrigger() { transport_.unregister_handler(kStallReportMethod); }

void RebuildTrigger::measure_stall() {
  const Clock::time_point now = Clock::now();
  const Clock::duration interval =
      std::min(now - std::exchange(measurement_time_, now), kMaxMeasuredInterval);
  const Generation generation = membership_.get_history().generation;
  const auto advance_duration = [&](std::atomic<Clock::duration>& duration, bool is_lasting) {
    duration = is_lasting && get_rebuild_counter(generation) == generation_counter_
                   ? duration.load() + interval
                   : Clock::duration{};
  };
  const StoreActivity previous = std::exchange(activity_, store_.get_activity());
  // The upgrade waits for the nodes of the cluster's version, which send this one no publications.
  const bool is_standby =
      membership_.is_connected() && membership_.get_view()->version != config_.program_version;
  const bool is_stalled = activity_.completion_count == previous.completion_count && !is_standby;
  if (activity_.refusal_count != previous.refusal_count) refusal_time_ = now;
  const Generation fork_generation = membership_.get_diverged_voters().history.generation;
  advance_duration(stall_duration_, is_stalled);
  advance_duration(refusal_duration_,
                   is_stalled && activity_.refusal_count > 0 && now < refusal_time_ + kMaxRefusalInterval);
  advance_duration(fork_duration_, fork_generation.nonce != 0 && fork_generation > generation);
  generation_counter_ = get_rebuild_counter(generation);
}

StallReport RebuildTrigger::make_report() const {
  return {std::chrono::duration_cast<std::chrono::milliseconds>(stall_duration_.load()),
          Clock::now() < candidacy_expiry_time_.load(), Clock::now() < rebuild_expiry_time_.load(),
          get_rebuild_counter(membership_.get_history().generation),
          failures_.count + (lacks_disk_space_ ? 1 : 0)};
}

void RebuildTrigger::record_rebuild_start() { rebuild_expiry_time_ = Clock::now() + kMaxRebuildDuration; }

void RebuildTrigger::yield_candidacy() {
  rebuild_expiry_time_ = Clock::time_point{};
  candidacy_expiry_time_ = Clock::time_point{};
  next_survey_time_ = Clock::now() + kRetryInterval;
}

void RebuildTrigger::record_local_failure(bool has_ended_etcd) {
  ++failures_.count;
  yield_candidacy();
  next_survey_time_ = Clock::now() + kLocalFailureInterval;
  failures_.retry_time = has_ended_etcd ? Clock::now() + kLateFailureInterval : next_survey_time_;
}

std::optional<RebuildRequest> RebuildTrigger::find_due_rebuild() {
  const Generation generation = membership_.get_history().generation;
  if (get_rebuild_counter(generation) != generation_counter_) return std::nullopt;
  std::optional<StallSurvey> survey = begin_survey();
  candidacy_expiry_time_ = survey ? Clock::now() + kCandidacyDuration : Clock::time_point{};
  if (!survey || !is_first_candidate(*survey)) return std::nullopt;
  survey->voters = membership_.get_latest_voters();
  std::set<NodeId> silent_nodes = survey->members.members;
  std::erase_if(silent_nodes, [&](NodeId node) { return survey->reports.contains(node); });
  std::vector<NodeAddress> voters = survey->voters.addresses;
  std::erase_if(voters, [&](const NodeAddress& voter) { return silent_nodes.contains(voter.id); });
  survey->voter_reports = fetch_voter_reports(transport_, voters);
  const std::optional<std::string> reason = find_reason(*survey);
  if (!reason) {
    // Another member may reach more of them.
    if (!is_majority_stalled(*survey, kMinStallDuration / 2)) yield_candidacy();
    return std::nullopt;
  }
  if (membership_.get_history().generation != generation) return std::nullopt;
  RebuildRequest request{.generation = generation,
                         .nodes = membership_.get_diverged_voters().addresses,
                         .is_automatic = true,
                         .silent_nodes = std::move(silent_nodes)};
  std::ranges::copy(survey->voters.addresses, std::back_inserter(request.nodes));
  for (const VoterReport& report : survey->voter_reports) {
    for (const KnownMember& member : list_possible_members(report, survey->voter_reports))
      request.nodes.push_back(member.address);
  }
  spdlog::warn("event=rebuild_due reason=\"{}\"", *reason);
  return request;
}

/// Returns nothing unless this node is a candidate.
std::optional<StallSurvey> RebuildTrigger::begin_survey() {
  const Clock::duration duration = std::max(stall_duration_.load(), fork_duration_.load());
  if (duration < kMinStallDuration || Clock::now() < next_survey_time_ || membership_.is_drained() ||
      membership_.needs_restart())
    return std::nullopt;
  std::error_code error;
  lacks_disk_space_ = std::filesystem::space(config_.data_directory, error).available < kMinImportSpaceBytes;
  return store_.read_content([&](const StoreContent& content) -> std::optional<StallSurvey> {
    const MemberList& list = content.records.get_members();
    const std::map<std::string, std::string>& entries = content.records.get_cluster_record().entries;
    const auto self = list.members.find(config_.address.id);
    const auto version = entries.find(kVersionKey);
    if (self == list.members.end() ||
        duration < get_survey_delay(std::distance(list.members.begin(), self), list.members.size()) ||
        (version != entries.end() &&
         strverscmp(version->second.c_str(), config_.program_version.c_str()) > 0))
      return std::nullopt;
    for (const NodeAddress& address : list_node_addresses(entries))
      transport_.set_peer_address(address.id, address.get_peer_address());
    return StallSurvey{.members = list,
                       .unpublished_rebuild_count = content.state.promise.counter - list.generation.counter};
  });
}

std::map<NodeId, StallReport> RebuildTrigger::fetch_reports(const std::vector<NodeId>& nodes,
                                                            std::chrono::milliseconds timeout) {
  return call_peers<StallReport>(transport_, nodes, kStallReportMethod, {}, timeout);
}

/// Sets the reports of `survey` if it returns true.
bool RebuildTrigger::is_first_candidate(StallSurvey& survey) {
  const NodeId own_id = config_.address.id;
  const StallReport own_report = make_report();
  const auto goes_first = [&](const auto& entry) {
    // Its rebuild has just ended, and this node is about to hear of it.
    if (entry.second.generation_counter > generation_counter_ && fork_duration_.load() == Clock::duration{})
      return true;
    return yields_rebuild(own_id, own_report, entry.first, entry.second);
  };
  std::set<NodeId> member_set = survey.members.members;
  member_set.insert(survey.members.previous_members.begin(), survey.members.previous_members.end());
  const std::vector<NodeId> members(member_set.begin(), member_set.end());
  const auto self = std::ranges::find(members, own_id);
  const auto first_predecessor = self - std::min(kPredecessorCount, self - members.begin());
  if (std::ranges::any_of(fetch_reports({first_predecessor, self}, kPredecessorTimeout), goes_first))
    return false;
  survey.reports = fetch_reports(members, kSurveyTimeout);
  if (!survey.reports.contains(own_id)) return false;
  return std::ranges::none_of(survey.reports, goes_first);
}

std::optional<std::string> RebuildTrigger::find_reason(const StallSurvey& survey) const {
  const auto awaits_operator = [&](const VoterReport& report) {
    return needs_voter_confirmation(report, survey.voter_reports);
  };
  if (std::ranges::any_of(survey.voter_reports, awaits_operator)) {
    throw UnavailableError(
        "event=rebuild_postponed: the cluster may have grown since its backup; run `dfamin cluster "
        "bootstrap`");
  }
  const Clock::duration base_timeout = get_replacement_delay(config_);
  if (may_end_working_etcd()) {
    if (fork_duration_.load() >= kMinStallDuration) return "a fork of this cluster has rebuilt etcd";
    if (refusal_duration_.load() >= base_timeout) return "this node's store refuses the records of etcd";
  }
  const Clock::duration timeout = choose_stall_timeout(survey, base_timeout);
  if (!is_majority_stalled(survey, timeout)) return std::nullopt;
  return fmt::format("most members have had no publication for {} s",
                     std::chrono::duration_cast<std::chrono::seconds>(timeout).count());
}

}  // namespace dfamin
