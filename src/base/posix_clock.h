#pragma once

#include <chrono>
#include <ctime>

namespace dfamin {

/// For the clocks that std::chrono lacks, such as CLOCK_THREAD_CPUTIME_ID.
inline std::chrono::microseconds read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_nsec / 1000);
}

}  // namespace dfamin
