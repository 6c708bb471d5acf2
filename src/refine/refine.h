#pragma once

#include "checkpoint/progress_sink.h"
#include "refine/index/edge_index.h"
#include "refine/options.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct ShardCache {
  InputRows input;
  bool is_input_loaded = false;  ///< In this epoch. Equal on all ranks.
  std::vector<EdgeIndex> indexes;
};

/// Collective. Advances `checkpoint` to Phase::kVerification: reachability, rounds, the state map and the
/// output rows. All ranks have the same `checkpoint`, except that only rank 0 has its datasets and its log.
/// Unless `checkpoint` was in that phase already, `cache.input` then has the rows of `shard`.
void compute_quotient(const Shard& shard, SegmentStore& certificate_store, Checkpoint& checkpoint,
                      const RefineOptions& options, ProgressSink& sink, ShardCache& cache);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
