#pragma once

#include <chrono>
#include <vector>

#include "base/hash.h"
#include "verify/kernels/multiset_hash.h"
#include "verify/verify.h"

namespace dfamin::verify {

/// Verification is a sequence of sweeps over rows: the input, the traces, one per jump, and the signatures.
inline constexpr std::uint32_t kInputSweep = 0;
inline constexpr std::uint32_t kTraceSweep = 1;
inline constexpr std::uint32_t kFirstJumpSweep = 2;

/// Collective: one exchange. Returns the element-wise sum of the `terms` of all ranks.
template <typename Word, std::size_t kCount>
std::array<Word, kCount> sum_over_ranks(Communicator& communicator, const std::array<Word, kCount>& terms) {
  Outbox<Word> outbox(communicator.get_rank_count(), Buffer<Word>(terms));
  std::array<Word, kCount> sums{};
  for (const Buffer<Word>& message : exchange_records(communicator, outbox).messages)
    std::ranges::transform(sums, message, sums.begin(), std::plus{});
  return sums;
}

/// Sums over the rows that have been checked.
struct Totals {
  Totals& operator+=(const Totals& other);

  std::uint64_t input_checksum = 0;
  MultisetHash distant_members;
  MultisetHash expected_members;           ///< Each output row, as often as it has distant members.
  std::uint64_t member_count_balance = 0;  ///< The difference of the sizes of those multisets.
  std::uint64_t trace_count = 0;
  std::uint64_t jump_equation_count = 0;
  Uint128 signature_balance = 0;  ///< The signature hashes of children, less those of their parents.
};

/// The state of the checks that outlives an interruption. Its saved form is independent of the placement.
class Progress {
 public:
  /// Collective. Starts from `task.saved_progress` if that was saved for the same input and quotient.
  Progress(const Shard& shard, const VerificationTask& task);

  /// The random key of all signature hashes. Equal on all ranks.
  std::uint64_t get_seed() const { return header_.seed; }
  /// The random key of the multisets of Totals. Equal on all ranks.
  const MultisetKey& get_multiset_key() const { return multiset_key_; }

  /// Returns the first state whose row `sweep` has not checked, or kNoState if the sweep is complete.
  StateId get_resume_state(std::uint32_t sweep) const;

  /// Collective. Returns whether this fraction of the task's `progress_interval` has passed on rank 0.
  bool is_save_due(double interval_fraction = 1) const;

  /// Collective. Saves the public members, and that `sweep` has checked all rows below `end_state`.
  void save_position(std::uint32_t sweep, StateId end_state);

  /// Shows users that `sweep` has checked `end_state` of its `state_count` rows.
  void report_position(std::uint32_t sweep, StateId end_state, StateId state_count) const;

  /// Collective. Returns the sum of `totals` over all ranks.
  Totals reduce_totals() const;

  Totals totals;                         ///< This rank's share.
  Dataset unproved_states;               ///< Of ReachabilityCheck. Meaningful on rank 0.
  std::vector<SegmentRef> key_segments;  ///< Of DistinctKeys. Meaningful on rank 0.

 private:
  struct Header {
    std::uint64_t task_fingerprint = 0;  ///< Covers the format version too.
    std::uint64_t seed = 0;
    std::uint32_t sweep = kInputSweep;
    StateId end_state = 0;
  };

  void restore_or_initialize();

  const Shard& shard_;
  const VerificationTask& task_;
  Header header_;
  MultisetKey multiset_key_;
  std::chrono::steady_clock::time_point last_save_time_ = std::chrono::steady_clock::now();
};

}  // namespace dfamin::verify
