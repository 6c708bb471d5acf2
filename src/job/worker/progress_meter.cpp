#include "job/worker/progress_meter.h"

#include <limits>

namespace dfamin {
namespace {

constexpr std::uint64_t kSeriesSpacingDivisor = 8;
/// The record is normally written twice a second.
constexpr double kMinOutageSeconds = 5;
/// Every node mirrors the milestones of the jobs in the history.
constexpr std::size_t kMaxMilestoneCount = 24;
constexpr std::size_t kMaxNodeDelayCount = 8;

/// Keeps the latest point, and before it points whose rounds grow geometrically: at most about 200.
void add_series_point(std::vector<std::array<std::uint64_t, 2>>& series, const Progress& progress) {
  while (!series.empty() && series.back()[0] >= progress.round) series.pop_back();
  if (series.size() >= 2) {
    const std::uint64_t kept_round = series[series.size() - 2][0];
    if (series.back()[0] <= kept_round + kept_round / kSeriesSpacingDivisor) series.pop_back();
  }
  series.push_back({progress.round, progress.block_count});
}

/// Drops the round whose neighbors are closest in time. Keeps the start of each phase, and the latest one.
void thin_milestones(std::vector<Milestone>& milestones) {
  std::size_t dropped_index = 0;
  double min_gap_seconds = std::numeric_limits<double>::infinity();
  for (std::size_t index = 1; index + 1 < milestones.size(); ++index) {
    const double gap_seconds = milestones[index + 1].seconds - milestones[index - 1].seconds;
    if (milestones[index].phase != milestones[index - 1].phase || gap_seconds >= min_gap_seconds) continue;
    dropped_index = index;
    min_gap_seconds = gap_seconds;
  }
  milestones.erase(milestones.begin() + static_cast<std::ptrdiff_t>(dropped_index));
}

/// Ignores a position that the attempt has passed before, as after a recovery.
void add_milestone(ProgressRecord& record) {
  const Progress& current = record.current;
  std::vector<Milestone>& milestones = record.milestones;
  if (!milestones.empty() && current.phase <= milestones.back().phase &&
      (current.phase != Phase::kRounds || milestones.back().phase != Phase::kRounds ||
       current.round <= milestones.back().round))
    return;
  milestones.push_back(
      {current.phase, current.round, current.block_count, sum_computing_seconds(record.phase_seconds)});
  if (milestones.size() > kMaxMilestoneCount) thin_milestones(milestones);
}

/// Returns the largest sums, in descending order.
std::vector<NodeDelay> add_delays(std::vector<NodeDelay> delays, std::span<const NodeDelay> added_delays) {
  for (const NodeDelay& added : added_delays) {
    if (const auto known = std::ranges::find(delays, added.node, &NodeDelay::node); known != delays.end()) {
      known->seconds += added.seconds;
    } else {
      delays.push_back(added);
    }
  }
  std::ranges::stable_sort(delays, std::greater(), &NodeDelay::seconds);
  delays.resize(std::min(delays.size(), kMaxNodeDelayCount));
  return delays;
}

}  // namespace

ProgressMeter::ProgressMeter(ProgressRecord& record, double now)
    : record_(record), earlier_delays_(record.usage.node_delays), counted_time_(now) {
  record_.step = {};
  record_.seconds_left = -1;
  add_milestone(record_);
}

void ProgressMeter::record_progress(const Progress& progress, double now) {
  count_time(now);
  if (progress.phase != record_.current.phase || progress.round != record_.current.round)
    begin_step("", -1, now);
  record_.current = progress;
  add_series_point(record_.blocks_by_round, progress);
  add_milestone(record_);
}

void ProgressMeter::record_step(const Step& step, double now) {
  count_time(now);
  const double fraction = step.total_count == 0
                              ? -1
                              : static_cast<double>(step.done_count) / static_cast<double>(step.total_count);
  if (step.name != record_.step.name || fraction < record_.step.fraction)
    begin_step(step.name, fraction, now);
  record_.step.fraction = fraction;
  // The rate of the output says nothing about the verification, which can take many times as long.
  is_in_sweep_ = step.later_sweep_count.has_value() && record_.current.phase == Phase::kVerification;
  if (fraction > step_start_fraction_) {
    const double step_seconds = (now - step_start_time_) / (fraction - step_start_fraction_);
    record_.step.seconds_left = step_seconds * (1 - fraction);
    if (is_in_sweep_) sweep_seconds_ = step_seconds;
  }
  if (is_in_sweep_ && sweep_seconds_ >= 0)
    record_.seconds_left = sweep_seconds_ * (1 - fraction + *step.later_sweep_count);
}

void ProgressMeter::record_operation_count(std::uint64_t operation_count, double now) {
  if (operation_count <= operation_count_) return;
  count_time(now);
  operation_count_ = operation_count;
  if (step_start_count_ == 0) step_start_count_ = operation_count;
  record_.step.exchange_count = operation_count - step_start_count_;
}

void ProgressMeter::record_usage(UsageSummary usage) {
  if (!usage.node_delays.empty()) epoch_delays_ = std::move(usage.node_delays);
  usage.node_delays = add_delays(earlier_delays_, epoch_delays_);
  record_.usage = std::move(usage);
}

void ProgressMeter::record_write(double now) {
  count_outage(now);
  write_time_ = now;
}

void ProgressMeter::count_outage(double now) {
  const double seconds = now - std::max(counted_time_, write_time_.value_or(now));
  if (seconds < kMinOutageSeconds) return;
  record_.phase_seconds["outage"] += seconds;
  record_.advanced_at += seconds;
  counted_time_ += seconds;
  step_start_time_ += seconds;
  write_time_ = now;
}

void ProgressMeter::count_time(double now) {
  count_outage(now);
  const double seconds = now - std::exchange(counted_time_, now);
  if (const Phase phase = record_.current.phase; phase != Phase::kDone)
    record_.phase_seconds[std::string(get_phase_name(phase))] += seconds;
  for (double* seconds_left : {&record_.seconds_left, &record_.step.seconds_left}) {
    if (*seconds_left > 0) *seconds_left = std::max(0.0, *seconds_left - seconds);
  }
  record_.advanced_at = get_unix_time();
}

void ProgressMeter::begin_step(std::string_view name, double fraction, double now) {
  // A sweep of a single batch is measured only by its end.
  if (std::exchange(is_in_sweep_, false) && step_start_fraction_ == 0)
    sweep_seconds_ = now - step_start_time_;
  record_.step = {std::string(name)};
  step_start_count_ = 0;
  step_start_time_ = now;
  step_start_fraction_ = fraction;
}

}  // namespace dfamin
