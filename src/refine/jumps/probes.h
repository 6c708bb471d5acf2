// Cheap tests of whether a jump is likely to pay. Each costs about as much as a few plain rounds, and depends
// only on the automaton and the rounds so far.
#pragma once

#include "refine/jumps/jump_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the number of states in the blocks that the last round split, but so slowly that they
/// would last `min_round_count` more rounds.
std::uint64_t count_slow_states(const JumpScope& scope, std::uint64_t min_round_count);

/// Collective. A distance jump tells each state only about its best target. Returns how many of the blocks
/// that the next round creates would be lost that way.
std::uint64_t count_lost_blocks(const JumpScope& scope);

/// Collective. Whether the blocks that the last round split, and all that may still split, have sizes below
/// `size_limit`, but for a few states.
bool has_small_blocks(const JumpScope& scope, StateCount size_limit);

/// Follows transitions backward from a sample of the newest blocks, through the older blocks.
class PathProbe {
 public:
  /// Collective. Ignores blocks below `min_block_size`. `block_sizes` has the size of each state's block.
  PathProbe(const JumpScope& scope, std::span<const std::uint32_t> block_sizes, StateCount min_block_size);

  /// Collective. Returns all symbols, by how often they lead into the newest blocks. The `failed_symbols`
  /// precede only those that never do.
  Buffer<std::uint32_t> rank_symbols(std::span<const std::uint32_t> failed_symbols) const;

  /// Collective. Whether a path of `length` transitions on `symbol` ends in the newest blocks.
  bool has_path(std::uint32_t symbol, std::uint32_t length) const;

 private:
  const JumpScope& scope_;
  Bitmap is_open_;  ///< The states that a path may pass.
  Buffer<LocalIndex> newest_members_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
