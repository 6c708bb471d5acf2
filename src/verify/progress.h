#pragma once

#include <chrono>
#include <vector>

#include "verify/kernels/multiset_hash.h"
#include "verify/verify.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Over the input rows that have been checked.
struct InputSums {
  std::uint64_t checksum = 0;
  MultisetHash distant_members;
  MultisetHash expected_members;  ///< Each output row, as often as it has distant members.
};

/// Over the subblocks that have been checked.
struct SignatureSums {
  std::uint64_t key_count = 0;
  std::uint64_t key_sum = 0;  ///< Of DistinctKeys::fold_key.
  MultisetHash children;      ///< What each child must share with its parent.
  MultisetHash parents;       ///< The same of each parent, once for each child.
};

/// All sums of the checks, so that one exchange reduces them. Only the first two outlive an interruption.
struct Totals {
  Totals& operator+=(const Totals& other);

  InputSums input;
  SignatureSums signatures;
  std::uint64_t output_digest = 0;
  std::uint64_t state_map_digest = 0;
  std::uint64_t reachable_state_count = 0;
  std::uint64_t root_count = 0;
  std::uint64_t split_count = 0;
  std::uint64_t signature_patch_count = 0;    ///< Of the output rows that this run has checked.
  std::uint64_t unconditional_key_count = 0;  ///< This many keys are saved whatever that costs.
};

// The *position* of a check is the first input state whose chunk it has not checked, or kNoState if it is
// complete. Its sums cover exactly the chunks below. Datasets and new segments are meaningful on rank 0.

struct SavedInput {
  StateId position = 0;
  InputSums sums;
  // Of ReachabilityCheck.
  Dataset unproved_states;
  std::uint64_t unproved_sum = 0;
};

struct SavedSignatures {
  StateId position = 0;  ///< Never above that of the input.
  SignatureSums sums;
  std::vector<SegmentRef> key_segments;  ///< Of DistinctKeys.
};

/// The state of the checks that outlives an interruption. Its saved form is independent of the placement.
class CheckProgress {
 public:
  /// Collective: one broadcast, which no check precedes. Returns the `initial_state` of the constructor.
  static Bytes broadcast_initial_state(const Shard& shard, const VerificationTask& task);

  /// Starts from `task.saved_progress` if that was saved for the same input and quotient. Checks that this
  /// rank has the rules of rank 0.
  CheckProgress(const Shard& shard, const VerificationTask& task, ByteSpan initial_state);

  /// Has the random key of all hashes. Equal on all ranks.
  const MultisetHasher& get_hasher() const { return hasher_; }
  /// Whether the quotient has search depths. Only rank 0 has its datasets.
  bool has_search_depths() const { return state_.header.has_search_depths != 0; }

  SavedInput& get_saved_input() { return state_.input; }
  SavedSignatures& get_saved_signatures() { return state_.signatures; }

  /// Collective: one exchange. Returns the sum of `totals`, and the lowest `position`, over all ranks.
  std::pair<Totals, StateId> reduce_totals(StateId position);

  /// Returns whether this fraction of the task's `progress_interval` had passed on rank 0 at the last
  /// reduce_totals.
  bool is_save_due(double interval_fraction = 1) const;

  /// Not collective.
  void save_state();

  Totals totals;  ///< This rank's share.

 private:
  struct Header {
    std::uint64_t task_fingerprint = 0;  ///< Covers the format version too.
    std::uint64_t has_search_depths = 0;
  };

  struct State {
    static State decode_state(ByteSpan encoded);
    Bytes encode_state() const;

    Header header;
    MultisetKey key;
    SavedInput input;
    SavedSignatures signatures;
  };

  static State select_state(const VerificationTask& task, ByteSpan initial_state);

  friend std::vector<SegmentRef> dfamin::DFAMIN_ID_NAMESPACE::list_saved_segments(
      const VerificationTask& task);

  const Shard& shard_;
  const VerificationTask& task_;
  State state_;
  MultisetHasher hasher_;
  std::chrono::steady_clock::time_point last_save_time_ = task_.get_time();
  std::chrono::milliseconds unsaved_time_{};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
