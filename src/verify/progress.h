#pragma once

#include <chrono>
#include <unordered_map>
#include <vector>

#include "base/hash.h"
#include "verify/verify.h"

namespace dfamin::verify {

/// Verification is a sequence of sweeps over rows: equivalence, one per jump, and signatures.
inline constexpr std::uint32_t kEquivalenceSweep = 0;
inline constexpr std::uint32_t kFirstJumpSweep = 1;

/// Sums over the rows that have been checked.
struct Totals {
  std::uint64_t input_checksum = 0;
  std::uint64_t output_digest = 0;
  Uint128 signature_balance = 0;  ///< The signature hashes of children, less those of their parents.

  Totals operator+(const Totals& other) const {
    return {input_checksum + other.input_checksum, output_digest + other.output_digest,
            signature_balance + other.signature_balance};
  }
};

/// The state of the checks that outlives an interruption. Its saved form is independent of the placement.
class Progress {
 public:
  /// Collective. Starts from `task.saved_progress` if that was saved for the same input and quotient.
  Progress(const Shard& shard, const VerificationTask& task);

  /// The random key of all signature hashes. Equal on all ranks.
  std::uint64_t get_seed() const { return header_.seed; }

  /// Returns the first state whose row `sweep` has not checked, or kNoState if the sweep is complete.
  StateId get_resume_state(std::uint32_t sweep) const;

  /// Collective. Returns whether this fraction of the task's `progress_interval` has passed on rank 0.
  bool is_save_due(double interval_fraction = 1) const;

  /// Collective. Saves the public members, and that `sweep` has checked all rows below `end_state`.
  void save_position(std::uint32_t sweep, StateId end_state);

  /// Collective. Returns the sum of `totals` over all ranks.
  Totals reduce_totals() const { return all_reduce_value(shard_.communicator, totals); }

  Totals totals;                         ///< This rank's share.
  Dataset unproved_states;               ///< Of ReachabilityCheck. Meaningful on rank 0.
  std::vector<SegmentRef> key_segments;  ///< Of DistinctKeys. Meaningful on rank 0.
  /// The terms that this run added to `totals.output_digest`, by first output state. Not saved.
  std::unordered_map<StateId, std::uint64_t> piece_digests;

 private:
  struct Header {
    std::uint64_t task_fingerprint = 0;  ///< Covers the format version too.
    std::uint64_t seed = 0;
    std::uint32_t sweep = kEquivalenceSweep;
    StateId end_state = 0;
  };

  void restore_or_initialize();

  const Shard& shard_;
  const VerificationTask& task_;
  Header header_;
  std::chrono::steady_clock::time_point last_save_time_ = std::chrono::steady_clock::now();
};

}  // namespace dfamin::verify
