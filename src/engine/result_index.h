// A rank's segments of a result span nearly all states, so their directories are a poor way to find a range.
// A result index lists the pieces in order of state, with their digests. It is a dataset whose segments each
// have one piece: the VerifiedPieces of a range of states.
#pragma once

#include "automaton/dataset.h"

namespace dfamin {

/// The rows, the state map or a table of a result.
struct VerifiedDataset {
  StateNumber item_count = 0;    ///< Equal on all ranks.
  std::uint64_t digest = 0;      ///< The sum over the pieces that the verifier has accepted, on rank 0.
  Buffer<VerifiedPiece> pieces;  ///< Of this rank.
};

/// Starts to store a segment with the ascending and adjacent `entries`, of which there is at least one.
void add_index_piece(std::span<const VerifiedPiece> entries, DatasetWriter& writer);

/// Returns the entries of some `segments` of an index. Throws CorruptDataError.
Buffer<VerifiedPiece> read_result_index(SegmentStore& store, std::span<const DatasetSegment> segments);

}  // namespace dfamin
