// Hashes an input that release 0.1.0 stored, before the end of its job deletes the rows.
#pragma once

#include "collective/communicator.h"
#include "job/node_context.h"
#include "job/records/job_record.h"

namespace dfamin {

/// As hash_stored_parts, but collective: the ranks share the segments, and an aborted epoch ends it.
void hash_input_parts(const NodeContext& node, const Job& job, SegmentStore& store,
                      Communicator& communicator);

}  // namespace dfamin
