#pragma once

#include <chrono>

namespace dfamin {

/// The clock of all timeouts and durations. Setting the system time does not affect it.
using Clock = std::chrono::steady_clock;

}  // namespace dfamin
