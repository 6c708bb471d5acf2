// Which equation each sweep round solves. See "The schedule" in docs/design/paths.md.
#pragma once

#include "checkpoint/checkpoint.h"
#include "refine/paths/vote_history.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The totals of a round over all ranks.
struct RoundOutcome {
  std::uint64_t new_block_count = 0;
  std::uint64_t change_count = 0;     ///< The states that it has renumbered.
  std::uint64_t raised_count = 0;     ///< The result of its Closure::solve_equation.
  std::uint64_t renumbered_size = 0;  ///< The weighted size of its new blocks.
};

/// Plans the round `checkpoint.progress.round`. All its state is in `checkpoint`, and depends on the input
/// alone.
class RuleSchedule {
 public:
  /// Throws CorruptDataError.
  RuleSchedule(Checkpoint& checkpoint, StateCount state_count)
      : checkpoint_(checkpoint), state_count_(state_count), history_(checkpoint.vote_history) {}

  /// Returns nothing for a plain round.
  std::optional<RoundRule> choose_rule() const;

  /// The next round has no closure if RoundOutcome::renumbered_size of this one reaches the result. The split
  /// then needs no radii.
  std::uint64_t get_closure_limit(std::uint64_t raised_count) const;

  /// Predicts whether the next round has a closure, before the votes and RoundOutcome::change_count of this
  /// one are known.
  bool expects_closure(const RoundOutcome& outcome) const;

  /// Whether the round's closure uses closure/parent_sources.h: after a path hash that has split almost
  /// nothing.
  bool needs_parent_sources() const;

  bool needs_votes() const;
  std::span<const std::uint32_t> get_ranking() const { return history_.get_ranking(); }

  /// Call it before the checkpoint counts the round. `votes` matter only if needs_votes.
  void finish_round(const RoundOutcome& outcome, const SymbolVotes& votes);

 private:
  std::uint32_t get_round() const { return checkpoint_.progress.round; }
  bool is_paused() const { return get_round() < schedule_.closure_pause_end; }
  bool allows_values() const;
  bool excludes_closure(const RoundOutcome& outcome) const {
    return outcome.renumbered_size >= get_closure_limit(outcome.raised_count);
  }
  std::uint32_t get_next_hash_round() const;
  bool is_narrow(std::uint64_t new_block_count) const;
  std::uint64_t count_new_blocks(std::uint32_t round) const;
  /// The last earlier round with a path hash, or 0.
  std::uint32_t find_last_hash_round() const;
  std::vector<PathLane> choose_lanes() const;
  void finish_path_hash(std::uint64_t new_block_count);
  void end_pause();

  Checkpoint& checkpoint_;
  SweepSchedule& schedule_ = checkpoint_.sweep_schedule;
  StateCount state_count_;
  VoteHistory history_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
