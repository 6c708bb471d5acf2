#include "base/scheduler_times.h"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <fstream>

namespace dfamin {

std::chrono::nanoseconds read_runnable_time(pid_t thread_id) {
  std::int64_t running_nanoseconds = 0;
  std::int64_t runnable_nanoseconds = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)) >> running_nanoseconds >>
      runnable_nanoseconds;
  return std::chrono::nanoseconds(runnable_nanoseconds);
}

MachineDelays read_machine_delays() {
  constexpr std::size_t kIdleColumn = 3;
  constexpr std::size_t kIoWaitColumn = 4;
  constexpr std::size_t kStealColumn = 7;
  static const std::int64_t kTicksPerSecond = sysconf(_SC_CLK_TCK) * sysconf(_SC_NPROCESSORS_ONLN);
  std::ifstream file("/proc/stat");
  std::string name;
  file >> name;
  std::array<std::int64_t, kStealColumn + 1> tick_counts{};
  for (std::int64_t& tick_count : tick_counts) file >> tick_count;
  const auto get_time = [&](std::size_t column) {
    return std::chrono::microseconds(tick_counts[column] * std::micro::den / kTicksPerSecond);
  };
  MachineDelays delays{get_time(kIoWaitColumn), get_time(kStealColumn), {}};
  for (std::size_t column = 0; column < kStealColumn; ++column) {
    if (column != kIdleColumn && column != kIoWaitColumn) delays.busy_time += get_time(column);
  }
  return delays;
}

}  // namespace dfamin
