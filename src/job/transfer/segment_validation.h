#pragma once

#include "job/transfer/receipt.h"

namespace dfamin {

/// Returns what a receipt says about the `segment` of a valid `part`, but not its location. Estimates only
/// with `needs_estimates`. Throws InvalidInputError.
StoredSegment validate_segment(ByteSpan segment, const PartRange& part, std::uint64_t checksum,
                               const RowHashKey& key, DigestFormula formula, bool needs_estimates);

}  // namespace dfamin
