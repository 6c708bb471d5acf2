// Builds certificates in memory, with exact signatures and without the engine.
#pragma once

#include "tests/verify/naive_proof.h"

namespace dfamin {

/// Sets the lineage and the records of `proof`, and the missing lanes of its rules, by refining its output
/// with random parameters. With `has_faults`, some states get the values of others, and each state that is
/// never split off becomes a child in the last round, so the lineage is a tree even if the output is not
/// minimal.
void refine_output(Proof& proof, std::mt19937& random, bool has_faults = false);

/// Returns a lane for a rule with `lane_count` lanes. Its symbol may be kAddendSymbol.
PathLane draw_lane(std::mt19937& random, std::uint32_t symbol_count, std::size_t lane_count);

/// Returns the element of `targets` that `lane` leads a state with `addend` to.
inline StateId follow_lane(std::span<const StateId> targets, PathLane lane, std::uint64_t addend) {
  return targets[lane.symbol == kAddendSymbol ? addend % targets.size() : lane.symbol];
}

/// Modulo kPathHashModulus.
std::uint64_t raise_to_power(std::uint64_t base, std::uint64_t exponent);

}  // namespace dfamin
