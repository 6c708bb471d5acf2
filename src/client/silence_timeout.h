#pragma once

#include <algorithm>
#include <chrono>

#include "api/protocol.h"

namespace dfamin {

/// How long a request waits for a silent node. It is short, to leave a paused node soon. Each request extends
/// its own copy, so that a slow network still works. Only a slow answer extends it for later requests,
/// because a silent node says nothing about the network.
class SilenceTimeout {
 public:
  static constexpr std::chrono::milliseconds kMinDuration = 4 * kHeartbeatInterval;
  static constexpr std::chrono::milliseconds kMaxDuration{20'000};

  std::chrono::milliseconds get_duration() const { return duration_; }

  void record_expiry() { duration_ = std::min(duration_ * 5 / 4, kMaxDuration); }

  /// A node has answered within `used_timeout`, and was silent for at most `longest_silence` meanwhile.
  void record_answer(std::chrono::milliseconds used_timeout, std::chrono::milliseconds longest_silence) {
    duration_ = std::max({kMinDuration, duration_ * 15 / 16, std::min(used_timeout, 4 * longest_silence)});
  }

 private:
  std::chrono::milliseconds duration_ = kMinDuration;
};

}  // namespace dfamin
