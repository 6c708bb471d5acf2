#pragma once

#include <absl/functional/function_ref.h>

#include "base/clock.h"

namespace dfamin {

/// Decides when a thread may spin. A yield to a compute-bound thread forfeits a whole time slice, for which
/// all ranks of the job wait. So the pause in spinning grows for as long as such yields recur.
class SpinBackoff {
 public:
  bool allows_spinning(Clock::time_point now) const { return now >= end_time_; }
  void record_yield(Clock::time_point yield_time, Clock::time_point resume_time);

 private:
  Clock::time_point end_time_;
  Clock::duration duration_{};
};

/// Polls `condition` briefly, yielding the core between polls. Returns false if the caller should block.
///
/// Waking an idle virtual CPU is expensive, so blocking at once makes short collective operations up to 100
/// times slower. Each thread has a SpinBackoff. See journal/waiting-for-messages.md.
bool spin_until(absl::FunctionRef<bool()> condition);

}  // namespace dfamin
