// When to jump. Nobody knows how many rounds remain, or whether a jump will save them, so this is a ski
// rental problem. A jump is priced at half of RefineOptions::rounds_per_jump, and is due after that many
// plain rounds; sooner only in proportion to the evidence that many more remain. docs/design/algorithm.md
// states the bound.
//
// Every decision is a function of the automaton and the rounds so far, so that the numbering depends on no
// timing, topology or failure.
#pragma once

#include "refine/jumps/jump_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

inline constexpr std::uint32_t kFirstCheckRound = 16;

/// Returns the rules of the finished jumps, which follow those of the sweep rounds.
std::span<const RoundRule> get_jumps(const Checkpoint& checkpoint);

/// Returns the number of rounds from the current check to the next.
std::uint32_t get_check_interval(const Checkpoint& checkpoint);

/// Requires that `round` is finished.
std::uint64_t count_new_blocks(const Checkpoint& checkpoint, std::uint32_t round);

/// Whether a finished `jump` made fewer blocks than plain rounds would have made for its price.
bool has_failed(const RefineContext& context, const RoundRule& jump);

/// Collective. Whether the current round is worth a jump of any kind.
bool is_jump_due(const JumpScope& scope);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
