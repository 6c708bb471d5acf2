// One broken link may be part of a larger cut. Its two ends find the sides of that cut by pinging everybody.
#pragma once

#include "comm/transport.h"

namespace dfamin {

/// Makes this node answer pings and surveys.
void register_survey_handlers(Transport& transport);

/// Returns `suspect` and the `participants` that `other_end` cannot reach, or the reverse if those are fewer.
/// Blocks for a few seconds.
std::vector<NodeId> find_smaller_side(Transport& transport, const std::vector<NodeId>& participants,
                                      NodeId suspect, NodeId other_end);

}  // namespace dfamin
