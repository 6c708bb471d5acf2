#pragma once

#include "storage/storage_node.h"

namespace dfamin::storage {

/// Implements JobStore::probe_segments with empty reads, at the rate of repair on a node that serves a job.
Readability probe_segments(StorageNode& node, Session& session, std::uint64_t job_id,
                           std::span<const SegmentRef> segments);

}  // namespace dfamin::storage
