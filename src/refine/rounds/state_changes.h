// The forms in which a round reports what happened to a state.
#pragma once

#include <vector>

#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// For the log: a state got a new block, or learned that it is alone in its old one.
struct BlockMemberUpdate {
  PackedId state;
  BlockId block;
  SizeClass size_class;
};

/// For the predecessors of a state that got a new block. They need only Assignment::child_index, because the
/// members of a block agree on the old blocks of their targets.
struct ChildChange {
  StateId state;
  StateId child_index;
};

/// In pages, which need no spare capacity and can be freed one by one.
using ChangePages = std::vector<Buffer<ChildChange>>;

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
