// The path hash of a sweep round: JumpRule::kPathHash, with child indexes as addends.
//
// The members of a block agree on the old blocks of their targets, so by induction the child indexes along a
// path split them as the blocks would. But a path without a change has the value 0, and needs no key.
#pragma once

#include "automaton/certificate.h"
#include "refine/paths/links.h"
#include "refine/sweep/sweep_graph.h"
#include "refine/sweep_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Receives each value that a state without kIsAlone reads, by ascending lane and then index.
using PathValueVisitor = absl::FunctionRef<void(std::uint32_t lane, LocalIndex index, std::uint64_t value)>;

/// Collective. The addend of a state is its child index, and so is the value of a state with kIsAlone.
/// Returns for each state a hash of its result under `key`, which is 0 if it is alone or all its successor
/// values are 0. Requires `lanes` that limit_lanes has returned, and the rank's own child indexes.
Buffer<std::uint64_t> compute_path_terms(const Shard& shard, const SweepGraph& graph,
                                         const SweepStates& states, std::span<const PathLane> lanes,
                                         std::uint64_t key, const PathLimits& limits,
                                         PathValueVisitor visit_value);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
