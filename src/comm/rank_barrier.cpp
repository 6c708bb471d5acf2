#include "comm/rank_barrier.h"

#include <hwy/cache_control.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace dfamin {
namespace {

/// About the cost of waking an idle virtual CPU, and small against a network round trip.
constexpr std::chrono::microseconds kSpinDuration{100};

/// Spinning only delays the other ranks if they need the spinning rank's core.
std::chrono::nanoseconds choose_spin_duration(Rank rank_count) {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return rank_count <= static_cast<Rank>(CPU_COUNT(&cores)) ? kSpinDuration : std::chrono::microseconds{0};
}

}  // namespace

RankBarrier::RankBarrier(Rank rank_count)
    : rank_count_(rank_count), spin_duration_(choose_spin_duration(rank_count)) {}

void RankBarrier::release_ranks() {
  state_.fetch_add(kGenerationIncrement);
  wake_sleepers();
}

void RankBarrier::abort(const std::string& reason) {
  std::call_once(abort_once_, [&] { abort_reason_ = reason; });
  state_.fetch_or(kAbortedFlag);
  wake_sleepers();
}

void RankBarrier::wait_for_release(std::uint32_t arrival_state) {
  if (state_.load() == arrival_state && !spin_until_changed(arrival_state)) {
    ++sleeper_count_;
    while (state_.load() == arrival_state) {
      syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, arrival_state, nullptr);
    }
    --sleeper_count_;
  }
  // A release that preceded the abort still counts.
  if (state_.load() == (arrival_state | kAbortedFlag)) throw AbortedError(abort_reason_);
}

bool RankBarrier::spin_until_changed(std::uint32_t arrival_state) const {
  const auto deadline = std::chrono::steady_clock::now() + spin_duration_;
  while (state_.load() == arrival_state) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    hwy::Pause();
  }
  return true;
}

void RankBarrier::wake_sleepers() {
  if (sleeper_count_.load() > 0) syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

}  // namespace dfamin
