// Decides when a node that looks slow has cost enough to pay for the recovery that excludes it. No clock and
// no sockets. See journal/slow-nodes.md for the bound on what the decisions can lose.
#pragma once

#include <map>
#include <vector>

#include "job/worker/worker_report.h"

namespace dfamin {

inline constexpr std::size_t kNodesPerOutlier = 20;

/// Returns the few nodes whose host has recently withheld clearly more processor time than the median one's,
/// slowest first. Leaving them out of a job's first epoch costs no recovery.
std::vector<NodeId> find_steal_outliers(const std::map<NodeId, WorkerReport>& probes);

enum class Slowness : std::uint8_t {
  kNone,
  /// Counts half. A busy node also has long round trips, and hosts withhold processors in bursts of seconds.
  kLikely,
  kCertain,
};

/// The state of an epoch during one step of the caller.
struct EpochSample {
  double seconds = 0;
  double waiting_fraction = 0;       ///< Of the time of the median node, in which it waits for others.
  std::uint64_t commit_count = 0;    ///< Of the epoch so far.
  std::map<NodeId, Slowness> nodes;  ///< The account of an omitted one stays as it is.
  /// Of each node's own time. It omits a node with a slow link, which waits for its transfers as others do.
  std::map<NodeId, double> node_waiting_fractions;
  EpochAge age;
};

/// For one epoch.
class SlowNodePolicy {
 public:
  /// `exclusion_ages` are the seconds since each earlier exclusion of slow nodes from this job.
  SlowNodePolicy(double poll_interval_seconds, std::vector<double> exclusion_ages)
      : poll_interval_seconds_(poll_interval_seconds), exclusion_ages_(std::move(exclusion_ages)) {}

  /// Returns the nodes to exclude now.
  std::vector<NodeId> select_slow_nodes(const EpochSample& sample);

  /// The time that a recovery would take now. It repeats the work since the last commit, and first rebuilds
  /// what the engine keeps between commits, which took at most the longest time between two of them.
  double estimate_recovery_seconds() const;

 private:
  /// Both grow while the node looks slow, and shrink otherwise.
  struct Account {
    double slow_seconds = 0;
    double delay_seconds = 0;  ///< That its exclusion would have saved meanwhile.
  };

  /// Doubles with each recent exclusion.
  double compute_delay_limit() const;

  double poll_interval_seconds_;
  std::vector<double> exclusion_ages_;  ///< At the start of the epoch.
  std::map<NodeId, Account> accounts_;
  double epoch_seconds_ = 0;
  std::uint64_t commit_count_ = 0;
  // These omit the delay by slow nodes, which a recovery without them would not have.
  double uncommitted_seconds_ = 0;
  double longest_commit_seconds_ = 0;
};

}  // namespace dfamin
