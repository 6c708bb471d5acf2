// The search of a narrow frontier, without a barrier per level.
//
// A rank sends each new remote target to its owner in a datagram, and the owner expands it on arrival, so a
// level costs one hop. Meanwhile *waves*, each a gather and a broadcast, repeat the same targets to all
// ranks. A wave delivers what the datagrams lost, tells all ranks which states they need not send, renews
// their allowance of datagrams, and detects termination. See journal/reachability.md.
#pragma once

#include "refine/reachability/local_search.h"

namespace dfamin {

/// A frontier is narrow if all ranks together send at most this many targets in a step or a wave.
inline constexpr std::size_t kMaxNarrowTargetCount = 4096;

/// Collective. Searches until no rank has work, the frontier is no longer narrow, `max_wave_count` waves have
/// run, or `should_stop`, which rank 0 calls once per wave, returns true. Returns the number of waves. The
/// caller continues with the frontier and the `remote_targets` that remain.
std::uint64_t search_asynchronously(LocalSearch& search, std::uint64_t max_wave_count,
                                    absl::FunctionRef<bool()> should_stop);

}  // namespace dfamin
