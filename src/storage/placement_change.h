// Derives the next version of the placement log from the membership.
#pragma once

#include <functional>

#include "base/clock.h"
#include "storage/placement_log.h"
#include "storage/storage_service.h"

namespace dfamin::storage {

/// Returns the events that make `placement` agree with `members`, and none if it does. `get_downtime` is
/// called with unhealthy nodes. See StorageOptions for `replacement_delay`.
std::vector<PlacementEvent> propose_events(const PlacementLog& placement,
                                           std::span<const StorageMember> members,
                                           const std::function<Clock::duration(NodeId)>& get_downtime,
                                           Clock::duration replacement_delay);

/// Adds the changes of Roster::full_nodes to `events`. `has_space` has the nodes that have answered. A node
/// that has become full causes no version by itself, so a disk near the limit cannot make the log grow.
void add_space_events(const Roster& roster, const std::map<NodeId, bool>& has_space,
                      std::vector<PlacementEvent>& events);

}  // namespace dfamin::storage
