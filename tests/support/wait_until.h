#pragma once

#include <chrono>
#include <thread>

namespace dfamin {

/// Polls `condition`, and returns whether it became true within `timeout`.
template <typename Condition>
[[nodiscard]] bool wait_until(const Condition& condition,
                              std::chrono::seconds timeout = std::chrono::seconds(60)) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace dfamin
