#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "storage/protocol.h"

namespace dfamin::storage {

/// What earlier reads on this node observed. Thread-safe.
class ReadHistory {
 public:
  void record_latency(Clock::duration latency) {
    const std::scoped_lock lock(mutex_);
    mean_latency_ += (latency - mean_latency_) / 16;
  }

  /// An exponential moving average, which rises with the load.
  Clock::duration get_mean_latency() const {
    const std::scoped_lock lock(mutex_);
    return mean_latency_;
  }

  void mark_slow(NodeId node) {
    const std::scoped_lock lock(mutex_);
    slow_until_[node] = Clock::now() + kSlowDuration;
  }

  bool is_slow(NodeId node) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = slow_until_.find(node);
    return entry != slow_until_.end() && Clock::now() < entry->second;
  }

 private:
  static constexpr std::chrono::seconds kSlowDuration{2};

  mutable std::mutex mutex_;  ///< Guards the members below.
  Clock::duration mean_latency_{};
  absl::flat_hash_map<NodeId, Clock::time_point> slow_until_;
};

}  // namespace dfamin::storage
