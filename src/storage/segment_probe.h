#pragma once

#include "storage/storage_node.h"

namespace dfamin::storage {

enum class ProbeScope {
  kReadability,  ///< Asks only as many holders as a read needs, and leaves the other results undefined.
  kRedundancy,
};

/// Asks the holders which fragments they have, at the rate of repair on a node that serves a job.
SegmentSurvey probe_segments(StorageNode& node, Session& session, std::uint64_t job_id,
                             std::span<const SegmentRef> segments, ProbeScope scope);

/// Returns those of `segments` that their stripes do not determine, whatever their wide copies have.
std::vector<FragmentId> list_unreadable_on_stripes(StorageNode& node, Session& session, std::uint64_t job_id,
                                                   std::span<const SegmentRef> segments);

}  // namespace dfamin::storage
