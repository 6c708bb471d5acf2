#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>

#include "collective/communicator.h"

namespace dfamin {

inline constexpr std::size_t kCacheLineSize = 64;

/// A reusable barrier for the ranks of one node. Unlike std::barrier it can be aborted, and any thread may
/// release it some time after the last arrival, which lets an I/O thread wake all ranks with one system call.
class RankBarrier {
 public:
  explicit RankBarrier(Rank rank_count) : rank_count_(rank_count) {}

  /// Returns the argument of wait_for_release. The last rank to arrive calls `on_last_arrival`, which sees
  /// the writes of all ranks and must cause a call of release_ranks. Throws AbortedError.
  template <typename Callback>
  std::uint32_t record_arrival(const Callback& on_last_arrival) {
    const std::uint32_t state = state_.load(std::memory_order_acquire);
    throw_if_aborted(state);
    if (arrival_count_.fetch_add(1, std::memory_order_acq_rel) + 1 == rank_count_) {
      arrival_count_.store(0, std::memory_order_relaxed);
      on_last_arrival();
    }
    return state;
  }

  /// Blocks until the release. Throws AbortedError.
  void wait_for_release(std::uint32_t arrival_state);

  void release_ranks();

  void throw_if_aborted() const { throw_if_aborted(state_.load(std::memory_order_acquire)); }

  /// Wakes all ranks. The first `reason` becomes the message of their exceptions.
  void abort(const std::string& reason);

 private:
  static constexpr std::uint32_t kAbortedFlag = 1;
  static constexpr std::uint32_t kGenerationIncrement = 2;

  void throw_if_aborted(std::uint32_t state) const {
    if ((state & kAbortedFlag) != 0) throw AbortedError(abort_reason_);
  }
  void wake_sleepers();

  alignas(kCacheLineSize) std::atomic<Rank> arrival_count_{0};
  const Rank rank_count_;
  std::once_flag abort_once_;
  std::string abort_reason_;  ///< Written once, before kAbortedFlag is set.

  alignas(kCacheLineSize) std::atomic<std::uint32_t> state_{0};  ///< Generation and flag. The futex word.
  std::atomic<Rank> sleeper_count_{0};
};

}  // namespace dfamin
