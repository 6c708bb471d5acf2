// Finds the nodes that cause broken links.
#pragma once

#include "job/worker/worker_report.h"
#include "net/transport.h"

namespace dfamin {

/// Makes this node answer pings and surveys.
void register_survey_handlers(Transport& transport);

/// Returns `suspect` and the `participants` that `other_end` cannot reach, or the reverse if those are fewer.
/// Both ping everybody, because one broken link may be part of a larger cut. Blocks for a few seconds.
std::vector<NodeId> find_smaller_side(Transport& transport, const std::vector<NodeId>& participants,
                                      NodeId suspect, NodeId other_end);

/// Returns the nodes whose connection attempts with several others are stalled, unless they are more than 2%
/// of `reports`. That many indicate an overload or a cut that has just ended.
std::vector<NodeId> find_poorly_connected_nodes(const std::map<NodeId, WorkerReport>& reports);

}  // namespace dfamin
