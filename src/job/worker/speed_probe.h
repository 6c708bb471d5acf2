#pragma once

#include <future>

#include "job/worker/worker_report.h"

namespace dfamin {

/// Gives the calling thread the priority of a rank. Leases, etcd and the transport get the processor first,
/// so that a busy node is not taken for a dead one.
void lower_thread_priority();

/// Serves kSpeedMethod: measures how fast this node's ranks would compute now, by running a fixed kernel on
/// all their threads. That includes the effects of the processor model, of a quota and of other programs.
class SpeedProbe {
 public:
  SpeedProbe(Transport& transport, unsigned thread_count);
  ~SpeedProbe();

 private:
  Transport& transport_;
  std::future<void> measurement_;
};

}  // namespace dfamin
