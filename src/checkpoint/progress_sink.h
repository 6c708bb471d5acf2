#pragma once

#include "checkpoint/checkpoint.h"

namespace dfamin {

/// The engine's only access to time and to the job record. No call may block. Every rank calls
/// report_progress and begin_save, and only rank 0 calls the other functions.
class ProgressSink {
 public:
  virtual ~ProgressSink() = default;

  /// Called at the start of each phase, after each round and during the search for reachable states. A
  /// resumed job passes through kLoad and kIndex again, with the `round` of its checkpoint.
  virtual void report_progress(const Progress& progress) = 0;

  /// Polled once per round or search level: whether the work since the last checkpoint should be saved now.
  /// Returning true restarts the interval.
  virtual bool poll_checkpoint_timer() = 0;

  /// Precedes each collective write with Retention::kSave. Its segments are deleted together, once no
  /// committed checkpoint names them and one names a later write.
  virtual void begin_save() {}

  /// Commits `checkpoint` in the background. A later checkpoint supersedes one that is not yet committed.
  /// One that equals the previous one, also of an earlier epoch, is ignored.
  virtual void commit_checkpoint(const Checkpoint& checkpoint) = 0;
};

}  // namespace dfamin
