#pragma once

#include "refine/rounds/rank_partition.h"
#include "refine/rounds/round_log.h"

namespace dfamin {

/// What a jump needs of the current round.
struct JumpRound {
  RankPartition& partition;
  Fingerprints& fingerprints;
  std::span<const EdgeIndex> indexes;
  const Subscriptions& subscriptions;
};

/// Whether to call consider_jump in the current round. Equal on all ranks.
bool is_jump_due(const RefineContext& context);

/// Collective. Adds the values of a jump to the fingerprints, if one is likely to save many rounds.
void consider_jump(const RefineContext& context, const JumpRound& state, RoundLog& log);

}  // namespace dfamin
