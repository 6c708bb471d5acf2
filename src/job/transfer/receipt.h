// Clients carry the locations of their uploaded segments, so that storing a segment needs no etcd write.
#pragma once

#include <string>

#include "api/upload_types.h"
#include "automaton/dataset.h"

namespace dfamin {

/// The content of a receipt's token.
struct StoredSegment {
  DatasetSegment extent;
  std::uint64_t patch_count = 0;
  std::uint64_t checksum = 0;
};

SegmentReceipt issue_receipt(const StoredSegment& segment, JobId job_id, const Shape& shape);

struct StoredPart {
  Dataset segments;  ///< Ascending.
  std::uint64_t patch_count = 0;
};

/// Throws InvalidInputError unless the receipts of `part` were issued for this job and shape, cover its range
/// exactly, and add up to its checksum. This detects accidents; an authenticated client is trusted not to
/// forge a token, and the verifier checks the stored rows against the checksum in any case.
StoredPart assemble_part(const FinishedPart& part, JobId job_id);

}  // namespace dfamin
