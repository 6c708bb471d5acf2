// Proves, from stored bytes, that an output is the minimal automaton of an input. Uses nothing of refine/.
// docs/design/verification.md has the checks, their proof and the error bound.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "automaton/certificate.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The storage, per input state, that estimate_resources leaves at least for the output rows and the keys.
inline constexpr std::uint64_t kOutputAndKeyBytesPerState = 32;

/// One rank's pieces of a result.
struct VerifiedPieces {
  Buffer<VerifiedPiece> rows;
  Buffer<VerifiedPiece> state_map;
};

/// The datasets are meaningful on rank 0 only. All other fields are equal on all ranks,
/// which is checked for the rules and the shape of the quotient.
struct VerificationTask {
  /// The memory for the transient data of one step.
  std::size_t get_batch_bytes() const {
    constexpr std::size_t kMaxBatchBytes = 512 << 20;
    return batch_bytes == 0 ? kMaxBatchBytes : std::min(kMaxBatchBytes, batch_bytes);
  }

  const StoredAutomaton& input;
  std::uint64_t input_checksum;  ///< The transition checksum, computed from the user's files.
  const Quotient& quotient;
  /// The last value that an interrupted run passed to `save_progress`, or empty. That run may have had
  /// another placement.
  ByteSpan saved_progress;
  /// Called on rank 0 after each few seconds' worth of checks. Does not block. May be empty.
  std::function<void(Bytes)> save_progress;
  /// Progress is saved after the first batch that ends this long after the previous save.
  std::chrono::milliseconds progress_interval{3000};
  /// An upper bound on the memory for one batch of rows on one rank, or 0 for none.
  std::size_t batch_bytes = 0;
  /// Returns this rank's pieces of `input` in ascending order, which spares reading them again. They are
  /// checked like stored ones. Called at most once. Empty on all ranks or on none.
  std::function<std::vector<LoadedPiece>()> take_loaded_input;
  /// The clock of `progress_interval`.
  std::function<std::chrono::steady_clock::time_point()> get_time = std::chrono::steady_clock::now;
  /// Precedes each collective write with Retention::kSave, on every rank.
  std::function<void()> begin_save = [] {};
  /// A fault has interrupted an earlier run, and the next may come as soon. The run then has shorter ranges
  /// and a shorter `progress_interval`, and saves the keys of the signatures within
  /// kOutputAndKeyBytesPerState.
  bool is_resumed = false;
};

struct VerifiedResult {
  std::uint64_t digest = 0;               ///< Of the output. Equal on all ranks.
  std::uint64_t state_map_digest = 0;     ///< The sum over its pieces. Equal on all ranks.
  StateNumber reachable_state_count = 0;  ///< Of the input. Equal on all ranks.
  VerifiedPieces pieces;
  /// digest_shape plus the transition checksum of the input that was read. Equal on all ranks.
  std::uint64_t input_digest = 0;
};

/// Collective. If any check fails, throws VerificationError on every rank.
VerifiedResult verify_quotient(const Shard& shard, const VerificationTask& task);

/// Returns the segments that `task.saved_progress` names, unless verify_quotient would ignore that progress.
std::vector<SegmentRef> list_saved_segments(const VerificationTask& task);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
