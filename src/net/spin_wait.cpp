#include "net/spin_wait.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace dfamin {
namespace {

constexpr Clock::duration kSpinDuration = std::chrono::milliseconds(1);
/// A longer yield means that a compute-bound thread shares the core.
constexpr Clock::duration kMaxYieldDuration = std::chrono::milliseconds(1);
/// Limits the time that one thread loses in such yields to about one part in this many.
constexpr int kBackoffFactor = 10;
constexpr Clock::duration kMaxFirstBackoff = std::chrono::milliseconds(100);
constexpr Clock::duration kMaxBackoff = std::chrono::seconds(2);

}  // namespace

void SpinBackoff::record_yield(Clock::time_point yield_time, Clock::time_point resume_time) {
  const Clock::duration yield_duration = resume_time - yield_time;
  if (yield_duration <= kMaxYieldDuration) return;
  const Clock::duration first_backoff = std::min(kBackoffFactor * yield_duration, kMaxFirstBackoff);
  const bool is_recurring = yield_time - end_time_ < std::max(duration_, kMaxFirstBackoff);
  duration_ = is_recurring ? std::clamp(4 * duration_, first_backoff, kMaxBackoff) : first_backoff;
  end_time_ = resume_time + duration_;
}

bool spin_until(absl::FunctionRef<bool()> condition) {
  thread_local SpinBackoff backoff;
  const Clock::time_point deadline = Clock::now() + kSpinDuration;
  while (!condition()) {
    const Clock::time_point yield_time = Clock::now();
    if (yield_time >= deadline || !backoff.allows_spinning(yield_time)) return false;
    std::this_thread::yield();
    backoff.record_yield(yield_time, Clock::now());
  }
  return true;
}

}  // namespace dfamin
