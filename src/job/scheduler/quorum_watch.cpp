#include "job/scheduler/quorum_watch.h"

#include <fmt/core.h>

#include "base/units.h"

namespace dfamin {
namespace {

/// Covers an election and the detection of a silent node.
constexpr double kMaxDetectionSeconds = 15;

}  // namespace

void QuorumWatch::record_connection(bool is_connected, Revision revision, double now) {
  if (is_connected) {
    connected_time_ = now;
    connected_revision_ = revision;
  } else if (connected_time_) {
    loss_time_ = *connected_time_;
    loss_revision_ = connected_revision_;
    disconnected_time_ = now;
  }
}

std::string QuorumWatch::explain_fault(const std::string& cause, Revision epoch, const ClusterView& view,
                                       double now) const {
  // An epoch that began after the disconnection has not suffered from it. Only this node may have been cut
  // off.
  if (disconnected_time_ && epoch <= loss_revision_ && now < *disconnected_time_ + kMaxDetectionSeconds)
    return fmt::format("the quorum was lost {} earlier; {}", format_duration(now - loss_time_), cause);
  // A coordinator that was restarted itself has seen nothing.
  std::size_t voter_count = 0;
  std::size_t failed_count = 0;
  for (const auto& [node_id, node] : view.nodes) {
    // Beside a node that has kept its lease, the voters may have restarted one at a time.
    if (node.alive && node.registration_revision <= epoch) return cause;
    if (!node.voter) continue;
    ++voter_count;
    if (!node.alive || node.registration_revision > epoch) ++failed_count;
  }
  return 2 * failed_count > voter_count ? "most voters were down or had no quorum; " + cause : cause;
}

}  // namespace dfamin
