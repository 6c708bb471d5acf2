#pragma once

#include "checkpoint/checkpoint.h"
#include "shard/shard.h"
#include "verify/verify.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Stores the indexes (result_index.h) of the `pieces` of all ranks, and enters them in rank 0's
/// `checkpoint`.
void write_result_indexes(const Shard& shard, const VerifiedPieces& pieces, Checkpoint& checkpoint);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
