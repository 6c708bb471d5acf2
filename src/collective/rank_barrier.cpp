#include "collective/rank_barrier.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "net/spin_wait.h"

namespace dfamin {

void RankBarrier::release_ranks() {
  state_.fetch_add(kGenerationIncrement);
  wake_sleepers(FUTEX_BITSET_MATCH_ANY);
}

void RankBarrier::abort(const std::string& reason) {
  std::call_once(abort_once_, [&] { abort_reason_ = reason; });
  state_.fetch_or(kAbortedFlag);
  wake_sleepers(FUTEX_BITSET_MATCH_ANY);
}

bool RankBarrier::wait_for_release(std::uint32_t arrival_state, Rank local_index,
                                   const std::atomic<bool>* interrupt_flag) {
  const auto is_ready = [&] {
    return state_.load() != arrival_state || (interrupt_flag != nullptr && interrupt_flag->load());
  };
  if (!is_ready() && !spin_until(is_ready)) {
    ++sleeper_count_;
    for (std::uint32_t wake_count = wake_count_; !is_ready(); wake_count = wake_count_) {
      syscall(SYS_futex, &wake_count_, FUTEX_WAIT_BITSET_PRIVATE, wake_count, nullptr, nullptr,
              get_wake_mask(local_index));
    }
    --sleeper_count_;
  }
  // A release that preceded the abort still counts.
  const std::uint32_t state = state_.load();
  if (state == (arrival_state | kAbortedFlag)) throw AbortedError(abort_reason_);
  return state != arrival_state;
}

void RankBarrier::wake_sleepers(std::uint32_t wake_mask) {
  if (sleeper_count_.load() == 0) return;
  ++wake_count_;
  syscall(SYS_futex, &wake_count_, FUTEX_WAKE_BITSET_PRIVATE, INT_MAX, nullptr, nullptr, wake_mask);
}

}  // namespace dfamin
