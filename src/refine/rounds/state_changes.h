// The forms in which a round reports what happened to a state.
#pragma once

#include <array>
#include <vector>

#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// For the log: a state got a new block, or learned that it is alone in its old one.
struct MemberUpdate {
  PackedId state;
  BlockId block;
  SizeClass size_class;
};

/// For the predecessors of a state that got a new block. They need only Assignment::child_index, because the
/// members of a block agree on the old blocks of their targets.
struct ChildChange {
  std::uint64_t get_value() const { return child_index; }

  StateId state;
  StateId child_index;
};

/// In pages, which need no spare capacity and can be freed one by one.
using ChangePages = std::vector<Buffer<ChildChange>>;

/// Takes the place of a ChildChange within a round batch, where the new blocks are not known yet.
struct BatchChange {
  std::uint64_t get_value() const { return std::bit_cast<std::uint64_t>(value); }

  PackedId state;
  /// A hash of the state's fingerprint if the change is speculative, and otherwise its block.
  std::array<std::uint32_t, 2> value;
  std::uint32_t in_degree;  ///< In a message, 0 if it is too low to matter (HotStates::get_sent_degree).
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
