#pragma once

#include "job/records/job_record.h"
#include "storage/storage_service.h"

namespace dfamin {

/// Returns the stored checkpoints from which a job may resume: the committed one, and its fallbacks.
std::vector<SegmentRef> list_checkpoint_roots(const ProgressRecord& progress);

enum class LogListing : std::uint8_t { kWithLog, kWithoutLog };

/// Returns every segment that a job needs to resume from the checkpoint at `root`, its slices included. Any
/// other segment may be deleted. Throws CorruptDataError, UnsupportedVersionError or the errors of `store`.
std::vector<SegmentRef> list_checkpoint_segments(SegmentStore& store, const SegmentRef& root,
                                                 LogListing log_listing = LogListing::kWithLog);

/// Lists the segments of all checkpoints of `job`, except for those of a lost fallback.
NamedSegments list_named_segments(SegmentStore& store, const Job& job, LogListing log_listing);

/// Returns those segments from the grouping of shard files that the job still needs.
std::vector<SegmentRef> list_grouped_segments(SegmentStore& store, const JobRecord& record);

}  // namespace dfamin
