#pragma once

#include "refine/jumps/jump_columns.h"
#include "refine/jumps/jump_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns the records of a kPathHash jump: for each state, a hash of the blocks that it passes
/// if each state follows its element of `symbols`. The members of a block must agree on that. `block_sizes`
/// has the size of each state's block.
JumpColumns compute_path_hashes(const JumpScope& scope, Buffer<std::uint32_t> block_sizes,
                                Buffer<std::uint32_t> symbols);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
