#pragma once

#include <memory>
#include <mutex>

#include "net/transport.h"

namespace dfamin::storage {

/// Makes calls on the bulk lane whose callbacks never run after the scope is destroyed, so that they may
/// refer to its owner. Callbacks of one scope run one at a time.
class CallScope {
 public:
  CallScope(Transport& transport, std::chrono::milliseconds timeout)
      : transport_(transport), timeout_(timeout) {}
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;
  ~CallScope() {
    const std::scoped_lock lock(guard_->mutex);
    guard_->is_open = false;
  }

  /// The caller must hold no lock that `callback` takes: a stopped transport runs it on the calling thread.
  void call_method(NodeId peer, MethodId method, Bytes request, Transport::CallCallback callback) {
    transport_.call_method(peer, Lane::kBulk, method, std::move(request), timeout_,
                           [guard = guard_, callback = std::move(callback)](CallResult result) {
                             const std::scoped_lock lock(guard->mutex);
                             if (guard->is_open) callback(std::move(result));
                           });
  }

 private:
  struct Guard {
    std::mutex mutex;
    bool is_open = true;
  };

  Transport& transport_;
  const std::chrono::milliseconds timeout_;
  const std::shared_ptr<Guard> guard_ = std::make_shared<Guard>();
};

}  // namespace dfamin::storage
