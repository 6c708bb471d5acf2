#pragma once

#include <algorithm>
#include <cstdint>

namespace dfamin {

/// How long an epoch has computed. The node of rank 0 measures it, so it outlasts a coordinator.
struct EpochAge {
  double seconds = 0;
  double first_commit_seconds = 0;  ///< The age at the first commit, if there was one.
  std::uint64_t commit_count = 0;   ///< Of checkpoints that etcd has confirmed.
  double seconds_left = -1;         ///< Of the job, as its status estimates them. Negative if unknown.

  /// Whether a restart that saves `saved_share` of the remaining time is expected to lose more than it gains.
  bool ends_before_payoff(double saved_share, double restart_seconds) const {
    return seconds_left >= 0 && saved_share * seconds_left < restart_seconds;
  }

  /// Whether the epoch has committed, and has lasted `min_seconds` and `first_commit_factor` times the time
  /// to its first commit.
  bool has_lasted(double min_seconds, double first_commit_factor) const {
    return commit_count > 0 && seconds >= std::max(min_seconds, first_commit_factor * first_commit_seconds);
  }
};

}  // namespace dfamin
