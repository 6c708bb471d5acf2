#pragma once

#include <functional>

#include "base/segment_store.h"
#include "collective/communicator.h"
#include "shard/execution_profile.h"
#include "shard/placement.h"
#include "shard/rank_memory.h"
#include "shard/step.h"

namespace dfamin {

/// One rank's access to other ranks, to storage and to memory.
struct RankEnvironment {
  Communicator& communicator;
  SegmentStore& store;
  const Placement& placement;
  ExecutionProfile profile;
  RankMemory memory;
  std::function<void(const Step&)> report_step = [](const Step&) {};  ///< Does not block or communicate.
  /// Called for the first tasks that this rank steals in each run_piece_tasks.
  std::function<void(Rank victim, std::size_t task_count)> report_theft = [](Rank, std::size_t) {};
};

}  // namespace dfamin
