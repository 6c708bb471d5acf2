// A *split* is a parent with all its children of one round. These states are its *parts*.
#pragma once

#include "verify/context.h"

namespace dfamin::verify {

/// The part that one output state has in one split.
struct SplitPart {
  std::uint32_t round;
  StateId parent;
  std::uint32_t child_count;  ///< Of the split if the state is the parent, and 0 if it is a child.
};

/// The parts of the local output states: one for a state's birth, and one per round in which it has children.
struct SplitParts {
  Buffer<std::size_t> offsets;  ///< Local index i has the parts [offsets[i], offsets[i + 1]).
  Buffer<SplitPart> parts;      ///< Those of one state ascend by round.
};

/// Collective. Requires that `lineage`, of the local output states, has been checked.
SplitParts find_split_parts(const Context& context, std::span<const Lineage> lineage);

}  // namespace dfamin::verify
