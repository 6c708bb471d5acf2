// Clients carry the locations of their uploaded segments, so that storing a segment needs no etcd write.
#pragma once

#include <string>

#include "job/records/part_table.h"

namespace dfamin {

/// The content of a receipt's token.
struct StoredSegment {
  DatasetSegment extent;
  std::uint64_t patch_count = 0;
  std::uint64_t checksum = 0;
  std::uint64_t digest = 0;
  RowHash hash;
  RowHash state_hash;                                           ///< See ValidSegment.
  RowHash position_hash;                                        ///< Likewise.
  std::uint64_t run_count = 0;                                  ///< See estimate_run_count.
  std::uint64_t extra_patch_count = 0;                          ///< See estimate_extra_patch_count.
  std::uint64_t max_label = std::numeric_limits<Label>::max();  ///< A token of release 0.5.0 ends before it.
};

SegmentReceipt issue_receipt(const StoredSegment& segment, JobId job_id, const Shape& shape);

/// Returns nothing unless this release issued `receipt` for this job and shape.
std::optional<StoredSegment> find_stored_segment(const SegmentReceipt& receipt, JobId job_id,
                                                 const Shape& shape);

/// Returns a record with all `segments` and no `manifest`. Throws InvalidInputError unless the receipts of
/// `part` were issued for this job and shape, have each of its states once, and add up to its checksum and
/// hash. This detects accidents; an authenticated client is trusted not to forge a token.
PartRecord assemble_part(const FinishedPart& part, JobId job_id);

}  // namespace dfamin
