// Measures which workers delay an epoch, for display only. SlowNodePolicy decides about exclusions.
#pragma once

#include <map>
#include <vector>

#include "job/records/job_record.h"

namespace dfamin {

/// The workers of an epoch advance in lockstep, so one that waits less than the median worker sets the pace,
/// whether it is slower or has more work. The difference of their waiting times is its delay.
class DelayMeter {
 public:
  /// `waiting_fractions` has, for each worker, the part of `seconds` in which it waited for others.
  void record_interval(double seconds, const std::map<NodeId, double>& waiting_fractions);

  /// Whether the others have recently kept waiting for `node_id`.
  bool is_delaying(NodeId node_id) const;

  /// The total delays of the workers for which is_delaying has ever held.
  std::vector<NodeDelay> list_delays() const;

 private:
  struct Account {
    double recent_seconds = 0;   ///< The delay beyond the tolerated fraction. Shrinks while there is none.
    double pending_seconds = 0;  ///< The delay that is not yet reported. Dropped if `recent_seconds` is 0.
    double reported_seconds = 0;
  };

  std::map<NodeId, Account> accounts_;
};

}  // namespace dfamin
