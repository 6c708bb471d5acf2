#pragma once

#include "base/periodic_task.h"
#include "cluster/membership/membership.h"

namespace dfamin {

/// Keeps the bulk and collective connections to the healthy nodes of other hosts open, and opens them one at
/// a time. A job or a download would otherwise begin with a handshake between every pair of nodes at once,
/// which stalls the network for seconds. See journal/control-plane.md.
class PeerConnector {
 public:
  PeerConnector(const NodeConfig& config, Transport& transport, const Membership& membership);

 private:
  void connect_next_peer();

  const NodeConfig& config_;
  Transport& transport_;
  const Membership& membership_;
  NodeId previous_peer_;
  PeriodicTask task_;
};

}  // namespace dfamin
