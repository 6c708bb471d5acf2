// Nodes that were replaced must not count in any majority for ever. So the coordinator retires the members
// that stay down, as far as others have taken their place. See journal/retirement.md.
#pragma once

#include "cluster/membership/outage_timers.h"
#include "cluster/membership/registration.h"

namespace dfamin {

/// Returns the record that should follow that of `view`. `lost_nodes` are in the order of their retirement.
RetirementRecord plan_retirement(const ClusterView& view, const std::vector<NodeId>& lost_nodes);

/// Every node times the outages, so that the retirement of a coordinator's predecessors does not start over.
class RetirementManager {
 public:
  explicit RetirementManager(const MembershipContext& context) : context_(context) {}

  /// Must be called regularly, and calls must not overlap. Throws UnavailableError.
  void retire_lost_members();

 private:
  const MembershipContext context_;
  OutageTimers outage_timers_;
};

}  // namespace dfamin
