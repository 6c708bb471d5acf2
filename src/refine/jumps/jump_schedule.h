// When to jump. Nobody knows how many rounds remain, or whether a jump will save them, so this is a ski
// rental problem. A jump is priced at half of RefineOptions::rounds_per_jump, and is due after that many
// plain rounds; sooner only in proportion to the evidence that many more remain. docs/design/algorithm.md
// states the bound.
//
// Forecasts and probes can be wrong for ever. So a kind of jump that has not run for most of the rounds is
// *overdue*, and runs without them.
//
// Every decision is a function of the automaton and the rounds so far, so that the numbering depends on no
// timing, topology or failure.
#pragma once

#include "refine/jumps/jump_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

inline constexpr std::uint32_t kFirstCheckRound = 16;

enum class JumpKind : std::uint8_t {
  kDistance,
  kSymbolHash,  ///< A path hash along one symbol.
  kBlockHash,   ///< A path hash along a symbol for each block.
};

JumpKind get_kind(const RoundRule& jump);

/// Returns the rules of the finished jumps, which follow those of the sweep rounds.
std::span<const RoundRule> get_jumps(const Checkpoint& checkpoint);

/// Requires that `round` is finished.
std::uint64_t count_new_blocks(const Checkpoint& checkpoint, std::uint32_t round);

/// Whether a finished `jump` made fewer blocks than plain rounds would have made for its price.
bool has_failed(const RefineContext& context, const RoundRule& jump);

/// Collective. Whether the current round is worth a jump of any kind.
bool is_jump_due(const JumpScope& scope);

/// Moves the `kinds` whose last jump has failed to the end, in the order of those failures.
void demote_failed_kinds(const RefineContext& context, std::span<JumpKind> kinds);

/// Returns the kinds that are overdue in the current round, in the order in which to run them.
std::vector<JumpKind> list_overdue_kinds(const RefineContext& context);

/// Returns the round of the check that follows the current one, in which is_jump_due has returned `is_due`.
std::uint64_t plan_next_check(const RefineContext& context, bool is_due, bool has_jumped);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
