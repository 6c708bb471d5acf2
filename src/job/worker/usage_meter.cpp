#include "job/worker/usage_meter.h"

#include <fstream>
#include <numeric>

namespace dfamin {
namespace {

Spread compute_spread(std::span<const WorkerUsage> usages, const auto& get_value) {
  Spread spread;
  for (const WorkerUsage& usage : usages) {
    const std::uint64_t value = get_value(usage);
    spread.mean += value;
    spread.max = std::max(spread.max, value);
  }
  spread.mean /= usages.size();
  return spread;
}

std::uint64_t read_peak_resident_bytes() {
  std::ifstream status("/proc/self/status");
  std::uint64_t kibibytes = 0;
  for (std::string word; kibibytes == 0 && status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes << 10;
}

}  // namespace

UsageSummary summarize_usage(std::span<const WorkerUsage> usages) {
  UsageSummary summary;
  summary.bytes_sent = compute_spread(usages, [](const WorkerUsage& usage) {
    return std::reduce(usage.phase_bytes_sent.begin(), usage.phase_bytes_sent.end());
  });
  summary.peak_memory_bytes = compute_spread(usages, std::mem_fn(&WorkerUsage::peak_memory_bytes));
  for (std::size_t phase = 0; phase < usages[0].phase_bytes_sent.size(); ++phase) {
    summary.phase_bytes_sent.emplace(
        get_phase_name(static_cast<Phase>(phase)),
        compute_spread(usages, [&](const WorkerUsage& usage) { return usage.phase_bytes_sent.at(phase); }));
  }
  return summary;
}

UsageMeter::UsageMeter() { std::ofstream("/proc/self/clear_refs") << "5"; }

void UsageMeter::begin_epoch() {
  const std::lock_guard lock(mutex_);
  phase_ = Phase::kLoad;
  counted_bytes_ = 0;
}

void UsageMeter::begin_phase(Phase phase, std::uint64_t epoch_bytes_sent) {
  const std::lock_guard lock(mutex_);
  count_bytes(epoch_bytes_sent);
  if (phase != Phase::kDone) phase_ = phase;
}

WorkerUsage UsageMeter::get_usage(std::uint64_t epoch_bytes_sent) {
  const std::uint64_t peak_memory_bytes = read_peak_resident_bytes();
  const std::lock_guard lock(mutex_);
  count_bytes(epoch_bytes_sent);
  return {usage_.phase_bytes_sent, peak_memory_bytes};
}

void UsageMeter::count_bytes(std::uint64_t epoch_bytes_sent) {
  if (epoch_bytes_sent <= counted_bytes_) return;  // Another thread has passed a later reading.
  usage_.phase_bytes_sent.at(static_cast<std::size_t>(phase_)) += epoch_bytes_sent - counted_bytes_;
  counted_bytes_ = epoch_bytes_sent;
}

}  // namespace dfamin
