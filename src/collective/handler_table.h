#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <shared_mutex>

#include "base/buffer.h"

namespace dfamin {

/// Counts the handlers that a rank has added. All ranks add theirs in the same order.
using ServiceId = std::uint32_t;

/// Returns the reply to a request. Runs on any thread, concurrently with itself and with its rank, and must
/// not wait for another rank. A lost connection can repeat a request.
using CallHandler = std::function<Bytes(ByteSpan request)>;

/// The handlers of one rank. Thread-safe.
class HandlerTable {
 public:
  ServiceId add_handler(CallHandler handler) {
    const std::lock_guard lock(mutex_);
    handlers_.emplace(next_service_, std::move(handler));
    return next_service_++;
  }

  /// Returns when no call is running.
  void remove_handler(ServiceId service) {
    const std::lock_guard lock(mutex_);
    handlers_.erase(service);
  }

  /// Returns nothing if `service` has no handler.
  std::optional<Bytes> call_handler(ServiceId service, ByteSpan request) const {
    const std::shared_lock lock(mutex_);
    const auto handler = handlers_.find(service);
    if (handler == handlers_.end()) return std::nullopt;
    return handler->second(request);
  }

 private:
  mutable std::shared_mutex mutex_;  ///< Guards all members.
  std::map<ServiceId, CallHandler> handlers_;
  ServiceId next_service_ = 0;
};

}  // namespace dfamin
