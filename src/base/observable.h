#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>

namespace dfamin {

/// Destroying it unsubscribes and waits for a running callback. Must not outlive its Observable.
using Subscription = std::shared_ptr<void>;

/// The latest version of an immutable value, and its subscribers. Thread-safe.
template <typename Value>
class Observable {
 public:
  using Callback = std::function<void(const Value& value)>;

  /// Never null.
  std::shared_ptr<const Value> get_value() const {
    const std::lock_guard lock(value_mutex_);
    return value_;
  }

  void publish_value(const std::shared_ptr<const Value>& value) {
    const std::lock_guard callback_lock(callback_mutex_);
    {
      const std::lock_guard value_lock(value_mutex_);
      value_ = value;
    }
    for (const Callback& callback : callbacks_) callback(*value);
  }

  /// Invokes `callback` with the current value before returning, and then after each change. Callbacks run
  /// one at a time, in the order of subscription. They must return quickly, and must not subscribe or
  /// unsubscribe.
  [[nodiscard]] Subscription subscribe(Callback callback) {
    const std::lock_guard lock(callback_mutex_);
    callback(*get_value());
    const auto position = callbacks_.insert(callbacks_.end(), std::move(callback));
    return {this, [position](Observable* observable) {
              const std::lock_guard erase_lock(observable->callback_mutex_);
              observable->callbacks_.erase(position);
            }};
  }

 private:
  std::mutex callback_mutex_;  ///< Guards `callbacks_`, and is held while one runs.
  std::list<Callback> callbacks_;
  mutable std::mutex value_mutex_;  ///< Guards `value_`.
  std::shared_ptr<const Value> value_ = std::make_shared<const Value>();
};

}  // namespace dfamin
