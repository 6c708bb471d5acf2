#pragma once

#include "checkpoint/progress_sink.h"
#include "refine/input_rows.h"
#include "refine/options.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What every phase of one rank works with.
struct RefineContext {
  void report_phase(Phase phase) const {
    Progress progress = checkpoint.progress;
    progress.phase = phase;
    sink.report_progress(progress);
  }

  void report_reached_states(StateCount state_count) const {
    Progress progress = checkpoint.progress;
    progress.reached_state_count = state_count;
    sink.report_progress(progress);
  }

  void commit_checkpoint() const {
    if (shard.rank == 0) sink.commit_checkpoint(checkpoint);
  }

  const Shard& shard;
  const RefineOptions& options;
  InputRows& input;
  /// The current state of the job. Only rank 0 has the datasets and the log; the rest is equal on all ranks.
  Checkpoint& checkpoint;
  ProgressSink& sink;
  SegmentStore& certificate_store = shard.store;  ///< May keep a copy for the verifier.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
