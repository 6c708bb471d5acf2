// Pointer doubling on a graph in which each state has at most one successor.
//
// Plain doubling costs log2(depth) remote lookups per state. This version costs about three. Each state has a
// pseudo-random priority, and first advances only until it points to a state of higher priority. The links
// then form a forest of logarithmic depth, which is resolved from the highest priorities down.
#pragma once

#include "automaton/certificate.h"
#include "shard/shard.h"

namespace dfamin {

/// A path from a state to `next`, or to its end if `next` is kNoState. The tag of a concatenation of paths a
/// and b is a.tag + multiplier^a.length * b.tag.
struct Link {
  StateId next = kNoState;
  std::uint32_t length = 0;
  std::uint32_t tag = 0;
};

inline constexpr Link kEndlessLink{kNoState, kInfiniteLength, 0};

/// Collective. Extends each link to the first state of higher priority on its path, or else to the end. Any
/// state of a path can then be reached over O(log(length)^2) original and extended links. The link of one
/// state of each cycle becomes kEndlessLink.
void contract_paths(const Shard& shard, Buffer<Link>& links, std::uint32_t multiplier);

/// Collective. After contract_paths, extends each link to the end of its path.
void resolve_paths(const Shard& shard, Buffer<Link>& links, std::uint32_t multiplier);

}  // namespace dfamin
