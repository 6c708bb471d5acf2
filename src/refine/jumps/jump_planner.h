// Decides when to jump. Every input of the decision is a function of the automaton and the rounds so far, so
// that the numbering depends on no timing, topology or failure.
#pragma once

#include "refine/rounds/round_log.h"

namespace dfamin {

/// Collective. Called in each round before its keys are collected. If a jump is due and gains enough, adds
/// its values to the fingerprints and its certificate to `context.checkpoint`.
void consider_jump(const RefineContext& context, RoundState& state, RoundLog& log);

}  // namespace dfamin
