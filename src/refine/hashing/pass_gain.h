#pragma once

#include "automaton/trace.h"
#include "refine/index/subscriptions.h"

namespace dfamin {

/// Collective. Estimates the work that a pass has saved ordinary rounds: the transitions into the states that
/// they would have renumbered. `hashes` covers each local state's trace before the pass, and `words` has the
/// pass. The estimate does not depend on the placement.
std::uint64_t estimate_pass_gain(const Shard& shard, const Subscriptions& subscriptions,
                                 std::span<const std::uint64_t> hashes, std::span<const TraceWord> words);

}  // namespace dfamin
