#pragma once

#include <optional>

#include "cluster/membership/cluster_view.h"

namespace dfamin {

/// Recognizes a loss of the quorum afterwards. No fault is detected while it lasts, and the first one that a
/// coordinator then finds would blame a single node.
class QuorumWatch {
 public:
  /// `revision` is the latest that this node knows. `now` is of the monotonic clock.
  void record_connection(bool is_connected, Revision revision, double now);

  /// All workers have answered without an error since the last loss, so that explains no later fault.
  void forget_loss() { disconnected_time_.reset(); }

  /// Returns `cause`, of a fault in `epoch`, preceded by the loss of the quorum if there is evidence of one.
  std::string explain_fault(const std::string& cause, Revision epoch, const ClusterView& view,
                            double now) const;

 private:
  std::optional<double> connected_time_;     ///< The latest.
  Revision connected_revision_ = 0;          ///< At that time.
  Revision loss_revision_ = 0;               ///< The latest known before the latest disconnection.
  double loss_time_ = 0;                     ///< The start of the latest disconnection.
  std::optional<double> disconnected_time_;  ///< The latest, not counting the start of this process.
};

}  // namespace dfamin
