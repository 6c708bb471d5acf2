#pragma once

#include "grouping/id_ranges.h"

namespace dfamin::grouping {

/// Collective. Returns the pieces of this rank's share of rank 0's `segments`, without the empty ones.
Buffer<RemotePiece> read_piece_headers(const Context& context, const Dataset& segments);

/// Collective. Brings each record of `pieces` to the owner of its source, and returns those of this rank. A
/// piece with one owner is read by that rank, and takes part in no exchange.
std::vector<StoredPiece> shuffle_records(const Context& context, const IdRanges& ranges,
                                         std::span<const RemotePiece> pieces);

}  // namespace dfamin::grouping
