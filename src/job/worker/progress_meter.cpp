#include "job/worker/progress_meter.h"

namespace dfamin {
namespace {

constexpr std::uint64_t kSeriesSpacingDivisor = 8;
/// The record is normally written twice a second.
constexpr double kMinOutageSeconds = 5;

/// Keeps the latest point, and before it points whose rounds grow geometrically: at most about 200.
void add_series_point(std::vector<std::array<std::uint64_t, 2>>& series, const Progress& progress) {
  while (!series.empty() && series.back()[0] >= progress.round) series.pop_back();
  if (series.size() >= 2) {
    const std::uint64_t kept_round = series[series.size() - 2][0];
    if (series.back()[0] <= kept_round + kept_round / kSeriesSpacingDivisor) series.pop_back();
  }
  series.push_back({progress.round, progress.block_count});
}

}  // namespace

ProgressMeter::ProgressMeter(ProgressRecord& record, double now) : record_(record), counted_time_(now) {
  record_.step = {};
  record_.seconds_left = -1;
}

void ProgressMeter::record_progress(const Progress& progress, double now) {
  count_time(now);
  if (progress.phase != record_.current.phase || progress.round != record_.current.round)
    begin_step("", -1, now);
  record_.current = progress;
  add_series_point(record_.blocks_by_round, progress);
}

void ProgressMeter::record_step(const Step& step, double now) {
  count_time(now);
  const double fraction = step.total_count == 0
                              ? -1
                              : static_cast<double>(step.done_count) / static_cast<double>(step.total_count);
  if (step.name != record_.step.name || fraction < record_.step.fraction)
    begin_step(step.name, fraction, now);
  record_.step.fraction = fraction;
  is_in_sweep_ = step.later_sweep_count.has_value();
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
