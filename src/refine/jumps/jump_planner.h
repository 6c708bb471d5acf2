#pragma once

#include "refine/jumps/jump_scope.h"
#include "refine/jumps/state_depths.h"
#include "refine/rounds/fingerprints.h"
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

/// Decides when to jump. Every input of the decision is a function of the automaton and the rounds so far, so
/// that the numbering depends on no timing, topology or failure.
class JumpPlanner {
 public:
  explicit JumpPlanner(const RefineContext& context) : context_(context) {}

  /// Whether to call consider_jump in the current round. Equal on all ranks.
  bool is_check_due() const { return context_.checkpoint.progress.round >= get_next_check_round(); }
  /// No check is due before this round.
  std::uint32_t get_next_check_round() const;

  /// Collective. If a jump is likely to save many rounds, adds its values to the fingerprints and its
  /// certificate to the checkpoint.
  void consider_jump(const JumpRound& round, RoundLog& log);

 private:
  bool is_forced() const { return context_.options.jump_mode == JumpMode::kForced; }
  StateDepths& get_depths(const JumpScope& scope);
  bool attempt_jump(const JumpScope& scope, JumpRule rule, const JumpRound& round, RoundLog& log);

  const RefineContext& context_;
  std::optional<StateDepths> depths_;
  bool depths_use_hubs_ = false;
};

}  // namespace dfamin
