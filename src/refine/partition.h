#pragma once

#include "refine/blocks.h"
#include "refine/sort.h"

namespace dfamin {

struct Member {
  StateId state = kNoState;
  BlockId block = kNoBlock;         ///< kNoBlock for an unreachable state.
  BlockId parent_block = kNoBlock;  ///< The block that `block` split from.
  SizeClass size_class = SizeClass::kLeaf;
};

/// The block of each state of this rank, by LocalIndex.
using Partition = Buffer<Member>;

/// Finds the local members of a block. This is needed only when the untouched remainder of a block is not
/// its largest part, so the index is an append-only list that is sorted on demand.
class MemberIndex {
 public:
  /// Requires that `block` is greater than all blocks added before the last call of find_members.
  void add_member(BlockId block, Position position) { entries_.push_back(pack_pair(block, position)); }

  /// Appends the positions of the `members` of `block` to `positions`. The amortized time is
  /// proportional to their number, plus a binary search.
  void find_members(std::span<const Member> members, BlockId block, Buffer<Position>& positions);

 private:
  Buffer<std::uint64_t> entries_;  ///< (block, position). Stale if the state has since left the block.
  std::size_t sorted_count_ = 0;
};

}  // namespace dfamin
