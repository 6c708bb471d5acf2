// The kernel's accounts of the time in which threads did not run.
#pragma once

#include <sys/types.h>

#include <chrono>

namespace dfamin {

/// Returns the time that a thread of this process has waited for a processor, or 0 if it has ended.
std::chrono::nanoseconds read_runnable_time(pid_t thread_id);

/// Means over the machine's processors, since its boot.
struct MachineDelays {
  std::chrono::microseconds disk_time;   ///< Idle, while a thread waited for a disk.
  std::chrono::microseconds steal_time;  ///< Withheld by the host of a virtual machine.
  std::chrono::microseconds busy_time;   ///< In which the processor ran a thread or an interrupt.
};

MachineDelays read_machine_delays();

}  // namespace dfamin
