#pragma once

#include "refine/jumps/jump_columns.h"
#include "refine/jumps/jump_scope.h"

namespace dfamin {

/// Collective. Returns the records of a kPathHash jump: for each state, a hash of the blocks
/// that repetitions of `symbol` lead it through. `block_sizes` has the size of each state's block.
JumpColumns compute_path_hashes(const JumpScope& scope, Buffer<StateId> block_sizes, std::uint32_t symbol);

}  // namespace dfamin
