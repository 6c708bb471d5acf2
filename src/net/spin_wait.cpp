#include "net/spin_wait.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/clock.h"

namespace dfamin {
namespace {

constexpr Clock::duration kSpinDuration = std::chrono::milliseconds(1);
/// A longer yield means that a compute-bound thread shares the core.
constexpr Clock::duration kMaxYieldDuration = std::chrono::milliseconds(1);
/// Limits the time lost in such yields to about one part in this many.
constexpr int kBackoffFactor = 10;
constexpr Clock::duration kMaxBackoff = std::chrono::milliseconds(100);

}  // namespace

bool spin_until(absl::FunctionRef<bool()> condition) {
  thread_local Clock::time_point backoff_end_time;
  const Clock::time_point deadline = Clock::now() + kSpinDuration;
  while (!condition()) {
    const Clock::time_point yield_time = Clock::now();
    if (yield_time >= deadline || yield_time < backoff_end_time) return false;
    std::this_thread::yield();
    const Clock::time_point resume_time = Clock::now();
    if (resume_time - yield_time > kMaxYieldDuration) {
      backoff_end_time = resume_time + std::min(kBackoffFactor * (resume_time - yield_time), kMaxBackoff);
    }
  }
  return true;
}

}  // namespace dfamin
