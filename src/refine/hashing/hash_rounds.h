// Hash rounds (automaton/trace.h) take the place of the wide first rounds of a large input. One visits every
// state, but takes a single exchange of 2 bits per subscription, without addresses, keys or replies. See
// journal/hash-rounds.md.
#pragma once

#include "refine/context.h"
#include "refine/index/subscriptions.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Continues from the passes in `context.checkpoint`, for as long as they split many blocks.
/// Returns the hash of each local state's trace.
IndexedBuffer<LocalIndex, std::uint64_t> run_hash_rounds(const RefineContext& context,
                                                         std::span<const EdgeIndex> indexes,
                                                         const Subscriptions& subscriptions);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
