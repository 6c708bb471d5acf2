#include "collective/rank_barrier.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "net/spin_wait.h"

namespace dfamin {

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
  const auto is_ready = [&] { return state_.load() != arrival_state; };
  if (!is_ready() && !spin_until(is_ready)) {
    ++sleeper_count_;
    while (!is_ready()) syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, arrival_state, nullptr, nullptr, 0);
    --sleeper_count_;
  }
  // A release that preceded the abort still counts.
  if (state_.load() == (arrival_state | kAbortedFlag)) throw AbortedError(abort_reason_);
}

void RankBarrier::wake_sleepers() {
  if (sleeper_count_.load() != 0)
    syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, INT_MAX, nullptr, nullptr, 0);
}

}  // namespace dfamin
