#pragma once

#include <chrono>
#include <vector>

#include "base/hash.h"
#include "verify/kernels/multiset_hash.h"
#include "verify/verify.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The checks that sweep over rows have numbers: the input, the traces, one per jump, and the signatures.
inline constexpr std::uint32_t kInputCheck = 0;
inline constexpr std::uint32_t kTraceCheck = 1;
inline constexpr std::uint32_t kFirstJumpCheck = 2;
inline std::uint32_t get_signature_check(const Quotient& quotient) {
  return narrow_cast(kFirstJumpCheck + quotient.jumps.size());
}

/// All sums of the checks, so that one exchange reduces them.
struct Totals {
  /// Over the rows that have been checked. They are saved with the positions of the checks.
  struct RowSums {
    std::uint64_t input_checksum = 0;
    MultisetHash distant_members;
    MultisetHash expected_members;           ///< Each output row, as often as it has distant members.
    std::uint64_t member_count_balance = 0;  ///< The difference of the sizes of those multisets.
    std::uint64_t trace_count = 0;
    std::uint64_t jump_equation_count = 0;
  };

  Totals& operator+=(const Totals& other);

  RowSums rows;
  Uint128 signature_balance = 0;  ///< The signature hashes of children, less those of their parents.
  Uint128 term_balance = 0;       ///< The same for the traces and the jumps.
  std::uint64_t output_digest = 0;
  std::uint64_t state_map_digest = 0;
  std::uint64_t reachable_state_count = 0;
  std::uint64_t root_count = 0;
  std::uint64_t active_record_count = 0;  ///< Of all jumps.
  std::uint64_t subblock_count = 0;
  std::uint64_t key_count = 0;  ///< Of signatures.
  std::uint64_t padding = 0;    ///< Makes the record Serializable.
};

/// The state of the checks that outlives an interruption. Its saved form is independent of the placement.
class Progress {
 public:
  /// Collective: one broadcast, which no check precedes. Returns the `initial_state` of the constructor.
  static Bytes broadcast_initial_state(const Shard& shard, const VerificationTask& task);

  /// Starts from `task.saved_progress` if that was saved for the same input and quotient.
  Progress(const Shard& shard, const VerificationTask& task, ByteSpan initial_state);

  /// The random key of all signature hashes. Equal on all ranks.
  std::uint64_t get_seed() const { return header_.seed; }
  /// The random key of the multisets of Totals. Equal on all ranks.
  const MultisetKey& get_multiset_key() const { return multiset_key_; }
  /// Whether the quotient has search depths. Only rank 0 has its datasets.
  bool has_search_depths() const { return header_.has_search_depths != 0; }

  /// Returns the first state whose row `check` has not checked, or kNoState if it is complete.
  StateId get_position(std::uint32_t check) const { return positions_[check]; }

  /// Collective: one exchange. Returns the sum of `totals` over all ranks.
  Totals reduce_totals();

  /// Like reduce_totals, and advances `checks` to `end_state`. These are all the checks that have added to
  /// Totals::rows since the previous call, so the saved sums cover exactly the rows below the positions.
  Totals finish_range(std::span<const std::uint32_t> checks, StateId end_state);

  /// Advances the signature check, whose keys below `end_state` are now in `key_segments`.
  void record_saved_keys(StateId end_state, Uint128 signature_balance);

  /// Returns whether this fraction of the task's `progress_interval` had passed on rank 0 at the last
  /// reduce_totals.
  bool is_save_due(double interval_fraction = 1) const;

  /// Saves the positions, their sums and the members below. Not collective.
  void save_state();

  /// Shows users that `check` has checked `end_state` of its `state_count` rows.
  void report_position(std::uint32_t check, StateId end_state, StateCount state_count) const;

  Totals totals;                         ///< This rank's share.
  Dataset unproved_states;               ///< Of ReachabilityCheck. Meaningful on rank 0.
  std::vector<SegmentRef> key_segments;  ///< Of DistinctKeys.

 private:
  struct Header {
    std::uint64_t task_fingerprint = 0;  ///< Covers the format version too.
    std::uint64_t seed = 0;
    std::uint64_t has_search_depths = 0;
  };

  /// What save_state writes after the header and the multiset key.
  struct SavedChecks {
    SavedChecks(ByteReader& reader, const Quotient& quotient);

    Buffer<StateId> positions;
    Totals::RowSums row_sums;
    Dataset unproved_states;
    std::vector<SegmentRef> key_segments;
    Uint128 key_balance = 0;
  };

  friend std::vector<SegmentRef> dfamin::DFAMIN_ID_NAMESPACE::list_saved_segments(
      const VerificationTask& task);

  const Shard& shard_;
  const VerificationTask& task_;
  Header header_;
  Buffer<StateId> positions_;  ///< By check.
  Totals::RowSums row_sums_;   ///< Of all ranks, below `positions_`.
  Uint128 key_balance_ = 0;    ///< The Totals::signature_balance of the keys in `key_segments`.
  MultisetKey multiset_key_;
  std::chrono::steady_clock::time_point last_save_time_ = task_.get_time();
  std::chrono::milliseconds unsaved_time_{};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
