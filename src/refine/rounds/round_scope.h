#pragma once

#include "refine/rounds/keys.h"
#include "refine/rounds/round_log.h"
#include "refine/rounds/round_plan.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What every form of a round works with.
struct RoundScope {
  /// The number of the next new block.
  BlockId get_next_block() const { return BlockId(progress.block_count); }

  /// Returns a RankPartition::ChangeVisitor that logs the updates, and appends the changes to `pending`.
  auto make_change_recorder(PendingMessages& pending) const {
    return [this, &pending](std::span<const MemberUpdate> updates, std::span<const ChildChange> changes) {
      log.append_updates(updates);
      pending.changes.emplace_back(changes);
    };
  }

  const Shard& shard;
  const RefineOptions& options;
  const Progress& progress;
  RankPartition& partition;
  KeyGrouper& grouper;
  RoundLog& log;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
