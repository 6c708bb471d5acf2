// Nodes that were replaced must not count in any majority for ever. So the coordinator retires the members
// that stay down, as far as others have taken their place. See journal/retirement.md.
#pragma once

#include "cluster/membership/outage_timers.h"
#include "cluster/membership/registration.h"

namespace dfamin {

/// Returns the record that should follow that of `view`. `lost_nodes` are in the order of their retirement.
/// `stable_count` members have held their lease for the replacement delay. Only those raise the peak, because
/// a dead node can still hold its lease when its replacement registers.
RetirementRecord plan_retirement(const ClusterView& view, const std::vector<NodeId>& lost_nodes,
                                 std::size_t stable_count = SIZE_MAX);

/// Every node times the outages, so that the retirement of a coordinator's predecessors does not start over.
class RetirementManager {
 public:
  explicit RetirementManager(const MembershipContext& context) : context_(context) {}

  /// Must be called regularly, and calls must not overlap. Throws UnavailableError.
  void retire_lost_members();

 private:
  const MembershipContext context_;
  OutageTimers outage_timers_;
  OutageTimers lease_timers_;  ///< Of the members that hold their lease.
};

}  // namespace dfamin
