#pragma once

#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct StateBlock {
  BlockId block = kNoBlock;                 ///< kNoBlock for an unreachable state.
  BlockId parent_block = kNoBlock;          ///< The block that `block` split from.
  SizeClass size_class = SizeClass::kLeaf;  ///< kLeaf for an unreachable state.
};

/// The block of each state of this rank.
using Partition = IndexedBuffer<LocalIndex, StateBlock>;

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
