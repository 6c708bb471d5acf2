#include "job/records/job_history.h"

#include <fmt/core.h>

#include <bit>
#include <cmath>

#include "api/phase.h"
#include "etcd/client/mirror_snapshot.h"

namespace dfamin {
namespace {

static_assert(std::string_view(kHistoryPrefix).starts_with(kMirroredPrefix));

/// A smaller share of the reference's time says too little about the pace.
constexpr double kMinComparedShare = 0.15;
/// The next milestone may be late by this share of the job's expected time.
constexpr double kMaxOverrunShare = 0.15;
/// The block counts of one round may differ by the first share of the reference's count in that round, plus
/// the second share of its final count.
constexpr double kBlockCountTolerance = 0.25;
constexpr double kFinalBlockCountTolerance = 0.05;

bool are_similar(std::uint64_t first, std::uint64_t second) {
  return first <= 2 * second && second <= 2 * first;
}

/// False if a release before 0.5.0 began the attempt.
bool covers_whole_attempt(std::span<const Milestone> milestones) {
  return !milestones.empty() && milestones.front().phase == Phase::kLoad;
}

const JobSummary* find_reference(std::span<const JobSummary> history, const JobRecord& record) {
  const JobSummary* reference = nullptr;
  for (const JobSummary& summary : history) {
    if (summary.state == JobState::kComplete && covers_whole_attempt(summary.milestones) &&
        are_similar(summary.transition_count, record.specification.get_transition_count()) &&
        are_similar(summary.worker_count, record.plan.participants.size()) &&
        (reference == nullptr || summary.finished_at > reference->finished_at))
      reference = &summary;
  }
  return reference;
}

/// When an attempt reached a position. The seconds count from its start.
struct Passage {
  double seconds = 0;
  double next_seconds = 0;  ///< Of the following milestone.
  double block_count = 0;
};

/// Interpolates between the `milestones`, which must not be empty. `round` counts only in Phase::kRounds.
Passage find_passage(std::span<const Milestone> milestones, Phase phase, std::uint32_t round) {
  const auto next = std::find_if(milestones.begin() + 1, milestones.end(), [&](const Milestone& milestone) {
    return milestone.phase > phase ||
           (phase == Phase::kRounds && milestone.phase == phase && milestone.round > round);
  });
  const Milestone& before = *std::prev(next);
  const Milestone& after = next == milestones.end() ? before : *next;
  double fraction = before.phase < phase ? 1 : 0;  // The attempt may have skipped `phase`.
  if (before.phase == Phase::kRounds && phase == Phase::kRounds && round > before.round)
    fraction =
        round >= after.round ? 1 : static_cast<double>(round - before.round) / (after.round - before.round);
  const double start_seconds = milestones.front().seconds;
  return {
      std::lerp(before.seconds, after.seconds, fraction) - start_seconds, after.seconds - start_seconds,
      std::lerp(static_cast<double>(before.block_count), static_cast<double>(after.block_count), fraction)};
}

/// Whether an input of `state_count` states, whose latest milestone is `own`, refines like the reference. The
/// `expected_block_count` is that of the reference in the same round.
bool has_similar_blocks(const JobSummary& reference, double expected_block_count, const Milestone& own,
                        std::uint64_t state_count) {
  const double block_count = static_cast<double>(own.block_count) *
                             static_cast<double>(reference.state_count) / static_cast<double>(state_count);
  return std::abs(block_count - expected_block_count) <=
         kBlockCountTolerance * expected_block_count +
             kFinalBlockCountTolerance * static_cast<double>(reference.milestones.back().block_count);
}

/// Returns -1 if there is no reliable estimate.
double extrapolate_seconds_left(const JobSummary& reference, const Job& job, double computing_seconds) {
  const std::vector<Milestone>& milestones = job.progress.milestones;
  if (!covers_whole_attempt(milestones)) return -1;
  const Milestone& latest = milestones.back();
  // Rounds that the reference did not have count as an overrun of its last one.
  const std::uint32_t round = std::min(latest.round, reference.milestones.back().round);
  const Passage own = find_passage(milestones, latest.phase, round);
  const Passage expected = find_passage(reference.milestones, latest.phase, round);
  const double total_seconds = reference.milestones.back().seconds - reference.milestones.front().seconds;
  if (own.seconds <= 0 || expected.seconds <= kMinComparedShare * total_seconds) return -1;
  if (latest.phase == Phase::kRounds && !has_similar_blocks(reference, expected.block_count, latest,
                                                            job.record.specification.shape.state_count))
    return -1;

  const double elapsed_seconds = computing_seconds - milestones.front().seconds;
  const double time_ratio = own.seconds / expected.seconds;
  const double overrun_seconds = elapsed_seconds - time_ratio * expected.next_seconds;
  if (overrun_seconds <= 0) return time_ratio * total_seconds - elapsed_seconds;
  // The job has yet to reach the next milestone, which raises the ratio.
  const double seconds_left = elapsed_seconds / expected.next_seconds * total_seconds - elapsed_seconds;
  return overrun_seconds > std::min(kMaxOverrunShare * time_ratio * total_seconds, seconds_left)
             ? -1
             : seconds_left;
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
                           .state_count = record.specification.shape.state_count,
                           .milestones = progress.milestones};
  const std::string suffix = record.state == JobState::kFailed
                                 ? "failed"
                                 : fmt::format("{}-{}", std::bit_width(summary.transition_count),
                                               std::bit_width(summary.worker_count));
  return make_put(kHistoryPrefix + suffix, encode_record(summary));
}

std::optional<TimeEstimate> estimate_from_history(std::span<const JobSummary> history, const Job& job,
                                                  double computing_seconds) {
  const JobSummary* reference = find_reference(history, job.record);
  if (reference == nullptr) return std::nullopt;
  return TimeEstimate{reference->name, extrapolate_seconds_left(*reference, job, computing_seconds)};
}

TimeEstimate estimate_time_left(std::span<const JobSummary> history, const Job& job, double computing_seconds,
                                double own_seconds_left) {
  TimeEstimate estimate = estimate_from_history(history, job, computing_seconds).value_or(TimeEstimate{});
  if (own_seconds_left >= std::max(0.0, estimate.seconds_left)) return {.seconds_left = own_seconds_left};
  return estimate;
}

}  // namespace dfamin
