#include "job/records/job_history.h"

#include <fmt/core.h>

#include <bit>

#include "api/phase.h"
#include "etcd/client/mirror_snapshot.h"

namespace dfamin {
namespace {

static_assert(std::string_view(kHistoryPrefix).starts_with(kMirroredPrefix));

/// A phase may exceed its expected time by this share of the whole job's before the estimate is withdrawn.
constexpr double kMaxOverrunShare = 0.5;

bool are_similar(std::uint64_t first, std::uint64_t second) {
  return first <= 2 * second && second <= 2 * first;
}

double get_phase_seconds(const std::map<std::string, double>& phase_seconds, Phase phase) {
  const auto entry = phase_seconds.find(std::string(get_phase_name(phase)));
  return entry == phase_seconds.end() ? 0 : entry->second;
}

}  // namespace

std::optional<Operation> make_history_update(const std::string& name, const JobRecord& record,
                                             const ProgressRecord& progress) {
  if (record.state != JobState::kComplete && record.state != JobState::kFailed) return std::nullopt;
  const JobSummary summary{.name = name,
                           .state = record.state,
                           .finished_at = record.finished_at,
                           .transition_count = record.specification.get_transition_count(),
                           .worker_count = progress.usage.workers.size(),
                           .phase_seconds = progress.phase_seconds};
  const std::string suffix = record.state == JobState::kFailed
                                 ? "failed"
                                 : fmt::format("{}-{}", std::bit_width(summary.transition_count),
                                               std::bit_width(summary.worker_count));
  return make_put(kHistoryPrefix + suffix, encode_record(summary));
}

std::optional<TimeEstimate> estimate_from_history(std::span<const JobSummary> history, const Job& job,
                                                  const std::map<std::string, double>& phase_seconds) {
  const std::uint64_t transition_count = job.record.specification.get_transition_count();
  const std::size_t worker_count = job.record.plan.participants.size();
  const JobSummary* reference = nullptr;
  for (const JobSummary& summary : history) {
    if (summary.state == JobState::kComplete && are_similar(summary.transition_count, transition_count) &&
        are_similar(summary.worker_count, worker_count) &&
        (reference == nullptr || summary.finished_at > reference->finished_at))
      reference = &summary;
  }
  if (reference == nullptr) return std::nullopt;

  const double load_ratio = static_cast<double>(transition_count * reference->worker_count) /
                            static_cast<double>(reference->transition_count * worker_count);
  const auto get_expected_seconds = [&](Phase phase) {
    return load_ratio * get_phase_seconds(reference->phase_seconds, phase);
  };
  const Phase current_phase = job.progress.current.phase;
  double total_seconds = 0;
  double seconds_left = 0;
  for (int index = 0; index < static_cast<int>(Phase::kDone); ++index) {
    const auto phase = static_cast<Phase>(index);
    total_seconds += get_expected_seconds(phase);
    // After a recovery, later phases may have begun too.
    if (phase >= current_phase)
      seconds_left += std::max(0.0, get_expected_seconds(phase) - get_phase_seconds(phase_seconds, phase));
  }
  const double overrun_seconds =
      get_phase_seconds(phase_seconds, current_phase) - get_expected_seconds(current_phase);
  return TimeEstimate{
      reference->name,
      overrun_seconds > std::min(kMaxOverrunShare * total_seconds, seconds_left) ? -1 : seconds_left};
}

}  // namespace dfamin
