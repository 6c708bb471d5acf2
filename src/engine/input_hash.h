#pragma once

#include "automaton/dataset.h"
#include "automaton/sha256.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Returns on every rank the SHA-256 hash of the shape and of the hashes of all chunks, in order.
/// It depends on neither the placement nor the division into parts. Reads all of `input`.
Sha256 hash_input(const Shard& shard, const Dataset& input);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
