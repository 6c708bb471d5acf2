#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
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
    holders_[node].slow_until = Clock::now() + kSlowDuration;
  }

  /// Also marks `node` as slow. The call is pending while `call` exists.
  void mark_overdue(NodeId node, std::weak_ptr<const void> call) {
    const std::scoped_lock lock(mutex_);
    holders_[node] = {Clock::now() + kSlowDuration, std::move(call)};
  }

  bool is_slow(NodeId node) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = holders_.find(node);
    return entry != holders_.end() && Clock::now() < entry->second.slow_until;
  }

  bool has_overdue_call(NodeId node) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = holders_.find(node);
    return entry != holders_.end() && !entry->second.overdue_call.expired();
  }

 private:
  struct Holder {
    Clock::time_point slow_until;
    std::weak_ptr<const void> overdue_call;
  };

  static constexpr std::chrono::seconds kSlowDuration{2};

  mutable std::mutex mutex_;  ///< Guards the members below.
  Clock::duration mean_latency_{};
  boost::unordered_flat_map<NodeId, Holder> holders_;
};

}  // namespace dfamin::storage
