#pragma once

#include <mutex>
#include <shared_mutex>
#include <utility>

namespace dfamin {

/// A std::function that may be replaced while other threads invoke it.
template <typename Function>
class HandlerSlot {
 public:
  /// Waits for running invocations of the previous handler.
  void set_handler(Function handler) {
    const std::lock_guard lock(mutex_);
    handler_.swap(handler);
  }

  /// Returns false if there is no handler.
  template <typename... Arguments>
  bool try_invoke(Arguments&&... arguments) {
    const std::shared_lock lock(mutex_);
    if (!handler_) return false;
    handler_(std::forward<Arguments>(arguments)...);
    return true;
  }

 private:
  std::shared_mutex mutex_;  ///< Guards `handler_`.
  Function handler_;
};

}  // namespace dfamin
