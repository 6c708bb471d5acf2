#pragma once

#include <algorithm>
#include <cstdint>

namespace dfamin {

/// How long an epoch has computed. The node of rank 0 measures it, so it outlasts a coordinator.
struct EpochAge {
  double seconds = 0;
  double first_commit_seconds = 0;  ///< The age at the first commit, if there was one.
  std::uint64_t commit_count = 0;   ///< Of checkpoints that etcd has confirmed.

  /// Whether the epoch has committed, and has lasted `min_seconds` and `first_commit_factor` times the time
  /// to its first commit.
  bool has_lasted(double min_seconds, double first_commit_factor) const {
    return commit_count > 0 && seconds >= std::max(min_seconds, first_commit_factor * first_commit_seconds);
  }
};

}  // namespace dfamin
