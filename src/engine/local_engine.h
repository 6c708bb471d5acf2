#pragma once

#include <functional>
#include <stop_token>

#include "checkpoint/checkpoint.h"
#include "refine/options.h"

namespace dfamin {

struct LocalResult {
  Checkpoint checkpoint;  ///< Of Phase::kDone.
  std::uint32_t attempt = 1;
};

/// Optional callbacks. The reports come from the thread that calls minimize_in_process.
struct LocalObserver {
  std::function<void(const Progress&)> report_progress;
  /// Called once per attempt, when its quotient is complete but not yet verified.
  std::function<void(const Checkpoint&)> report_quotient;
  /// Called on the thread of each rank, before it computes.
  std::function<void(unsigned rank)> prepare_thread;
  /// Called when a failed verification leads to another attempt.
  std::function<void(const VerificationError&)> report_retry;
  /// A stop request causes AbortedError.
  std::stop_token stop_token;
};

/// Minimizes and verifies `input` on up to `thread_count` threads of this process. A failed verification
/// gets another attempt with the next seed. That of the last of kMaxSeedCount throws VerificationError.
LocalResult minimize_in_process(SegmentStore& store, const StoredAutomaton& input,
                                std::uint64_t input_checksum, unsigned thread_count, RefineOptions options,
                                const LocalObserver& observer = {}, IdWidth min_id_width = IdWidth::k32);

}  // namespace dfamin
