// The digests of single pieces of a result, against which a client checks any range that it downloads.
#pragma once

#include "verify/context.h"

namespace dfamin::verify {

/// Collective. Returns this rank's pieces of `state_map`, which is indexed by LocalIndex.
Buffer<VerifiedPiece> list_state_map_pieces(const Context& context, std::span<const StateId> state_map);

/// Collective. Returns this rank's pieces of the output, after the equivalence check. Reads again those that
/// an interrupted run has checked. Checks that the digests of all ranks add up to `output_digest`.
Buffer<VerifiedPiece> list_output_pieces(const Context& context, std::uint64_t output_digest);

}  // namespace dfamin::verify
