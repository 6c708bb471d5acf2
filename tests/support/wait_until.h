#pragma once

#include <chrono>
#include <thread>

#include "base/clock.h"

namespace dfamin {

/// Polls `condition`, and returns whether it became true within `timeout`.
template <typename Condition>
[[nodiscard]] bool wait_until(const Condition& condition,
                              std::chrono::seconds timeout = std::chrono::seconds(60)) {
  const auto deadline = Clock::now() + timeout;
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace dfamin
