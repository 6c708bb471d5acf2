// A rank's segments of a result span nearly all states, so their directories are a poor way to find a range.
// A result index lists the pieces in order of state, with their digests. It is a dataset whose segments each
// have one piece: the VerifiedPieces of a range of states.
#pragma once

#include "checkpoint/checkpoint.h"
#include "verify/verify.h"

namespace dfamin {

/// Collective. Stores the indexes of the `pieces` of all ranks, and enters them in rank 0's `checkpoint`.
void write_result_indexes(const Shard& shard, const VerifiedPieces& pieces, Checkpoint& checkpoint);

/// Returns the entries of some `segments` of an index. Throws CorruptDataError.
Buffer<VerifiedPiece> read_result_index(SegmentStore& store, std::span<const DatasetSegment> segments);

}  // namespace dfamin
