// Sources on the side of a split that has retained the number.
//
// A state of a long literal often shares its block with the shallow state of one of its suffixes. If the
// shallow one is touched and leaves, the next round touches only its predecessors, which are shallow too, and
// so on: the rounds creep along the whole literal on the side that has no radius.
#pragma once

#include "refine/sweep_states.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective: two exchanges if no rank has members of more than `announcement_limit` blocks that the last
/// round has split, and otherwise up to four, in which each rank receives about 6 bytes for each such block.
/// Sets the `source_radii` of the states that remain in those blocks, as for a new block.
void add_parent_sources(const Shard& shard, std::span<const Radius> radii, std::size_t announcement_limit,
                        SweepStates& states);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
