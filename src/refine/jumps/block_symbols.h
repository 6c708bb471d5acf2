// A symbol for each block, for a path hash whose paths spell no fixed word.
//
// A difference between two states can only come from a symbol on which their targets differ. Where one symbol
// keeps the members of each block apart, and the others merge them or loop, that symbol carries the rounds.
#pragma once

#include "refine/jumps/jump_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns for each state the symbol on which a sample of its block has the most distinct
/// targets, unless those are all in the sample. Ties go to the first in `ranking`, which has all symbols.
/// `block_sizes` has the size of each state's block.
Buffer<std::uint32_t> select_block_symbols(const JumpScope& scope, std::span<const std::uint32_t> block_sizes,
                                           std::span<const std::uint32_t> ranking);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
