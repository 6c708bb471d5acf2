#pragma once

#include <atomic>

#include "base/clock.h"
#include "cluster/membership/registration.h"

namespace dfamin {

/// Returns the node that campaigns first when the term of the coordinator ends.
std::optional<NodeId> find_successor(const ClusterView& view);

/// The coordinator is the node that created the coordinator key, which lives as long as that node's lease.
/// Candidates take turns in a fixed order, so a vacancy costs etcd one transaction and not one per node.
class Election {
 public:
  explicit Election(const MembershipContext& context) : context_(context) {}

  /// Campaigns or resigns if that is due. Calls must not overlap. Throws UnavailableError.
  void advance_election();

  /// Thread-safe. Takes effect in the next advance_election.
  void request_resignation(std::chrono::milliseconds hold_off);

 private:
  Clock::duration get_campaign_delay(const ClusterView& view) const;

  const MembershipContext context_;
  std::optional<Clock::time_point> vacancy_start_time_;
  Revision known_term_ = 0;  // A view older than this shows a vacancy that has been filled.
  std::atomic<Revision> resigned_term_ = 0;
  std::atomic<Clock::time_point> hold_off_deadline_{};
};

}  // namespace dfamin
