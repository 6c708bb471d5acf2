// Cheap tests of whether a jump is likely to pay. Each costs about as much as a few plain rounds, and depends
// only on the automaton and the rounds so far.
#pragma once

#include <optional>

#include "refine/jumps/jump_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the number of states in the blocks that the last round split, but so slowly that they
/// would last `min_round_count` more rounds.
std::uint64_t count_slow_states(const JumpScope& scope, std::uint64_t min_round_count);

/// Collective. A distance jump tells each state only about its best target. Returns how many of the blocks
/// that the next round creates would be lost that way.
std::uint64_t count_lost_blocks(const JumpScope& scope);

/// Collective. Returns the symbol that leads most often from blocks of at least `min_block_size` members into
/// the newest blocks, if a path of `path_length` such transitions ends there. `block_sizes` has the size of
/// each state's block.
std::optional<std::uint32_t> find_path_symbol(const JumpScope& scope,
                                              std::span<const std::uint32_t> block_sizes,
                                              StateCount min_block_size, std::uint32_t path_length);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
