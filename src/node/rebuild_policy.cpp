#include "node/rebuild_policy.h"

#include <algorithm>

namespace dfamin {
namespace {

using namespace std::chrono_literals;

/// For an etcd that shows no fault, and so may merely be slow.
constexpr int kWorkingEtcdFactor = 3;
/// For an etcd that nodes have yet to join, as after a rebuild. One silent node can end its quorum.
constexpr int kIncompleteEtcdDivisor = 2;
/// Leaves 40 of the promised 60 s for a rebuild. A failure timeout of over 10 s raises it to twice that.
constexpr Clock::duration kSilentVoterTimeout = 20s;
constexpr std::int64_t kMaxBackoffFactor = 8;
constexpr Clock::duration kSurveyDelayPerRank = 100ms;
constexpr Clock::duration kMaxSurveyDelay = 30s;

bool lacks_voters(const StallSurvey& survey) {
  const std::size_t voter_count = survey.voters.current_count;
  return voter_count != 0 && voter_count < std::min(survey.members.members.size(), kMaxVoterCount);
}

}  // namespace

bool yields_rebuild(NodeId node, const StallReport& report, NodeId other_node,
                    const StallReport& other_report) {
  const bool is_earlier =
      std::pair(other_report.failure_score, other_node) < std::pair(report.failure_score, node);
  return other_node != node && (other_report.is_rebuilding || (other_report.is_candidate && is_earlier));
}

Clock::duration choose_stall_timeout(const StallSurvey& survey, Clock::duration base_timeout) {
  const std::size_t address_count = survey.voters.addresses.size();
  const std::size_t quorum_size =
      (survey.voters.current_count == 0 ? address_count : survey.voters.current_count) / 2 + 1;
  std::size_t voting_count = 0;
  std::size_t empty_count = 0;
  std::size_t outdated_count = 0;
  for (const VoterReport& report : survey.voter_reports) {
    voting_count += report.is_voting && !report.is_damaged ? 1 : 0;
    if (report.is_running || report.disk == DiskState::kIntact) continue;
    ++(report.disk == DiskState::kEmpty ? empty_count : outdated_count);
  }
  const bool has_damage = std::ranges::any_of(survey.voter_reports, &VoterReport::is_damaged);
  Clock::duration timeout = base_timeout;
  // A desired voter that has yet to join is empty too, so only the lack of a quorum shows a loss.
  if (voting_count == 0 && (outdated_count > 0 || address_count < quorum_size + empty_count)) {
    timeout = kMinStallDuration;
  } else if (voting_count >= quorum_size && outdated_count == 0 && !has_damage) {
    timeout *= kWorkingEtcdFactor;
  } else if (voting_count < quorum_size && survey.voter_reports.size() < address_count &&
             lacks_voters(survey)) {
    timeout /= kIncompleteEtcdDivisor;
  }
  // A long failure timeout is for the leases of many nodes. Voters that do not even report are not just slow.
  if (survey.voter_reports.size() < quorum_size)
    timeout = std::min(timeout, std::max(kSilentVoterTimeout, base_timeout * 2 / 5));
  // Each further one waits longer, in case the previous ones were only slow.
  return timeout * std::clamp<std::int64_t>(survey.unpublished_rebuild_count, 1, kMaxBackoffFactor);
}

bool is_majority_stalled(const StallSurvey& survey, Clock::duration timeout) {
  std::set<NodeId> stalled_nodes;
  for (const auto& [node, report] : survey.reports) {
    if (report.stall_duration >= timeout) stalled_nodes.insert(node);
  }
  return survey.members.has_majority(stalled_nodes);
}

Clock::duration get_survey_delay(std::size_t rank, std::size_t member_count) {
  return kMinStallDuration + std::min(kSurveyDelayPerRank, kMaxSurveyDelay / static_cast<int>(member_count)) *
                                 static_cast<int>(rank);
}

}  // namespace dfamin
