// A message costs about as much as 16 KiB, and a lookup sends a small one to every node. So the calls that
// the threads of a node make at about the same time share their messages. See journal/lookup-messages.md.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <vector>

#include "base/clock.h"

namespace dfamin {

/// Groups calls into *bundles*. A bundle is complete when it has a call for each *caller*, which is a thread
/// that has announced calls. Thread-safe.
template <typename Call>
class CallBundler {
 public:
  void add_caller() {
    const std::lock_guard lock(mutex_);
    ++caller_count_;
  }

  void remove_caller() {
    const std::lock_guard lock(mutex_);
    if (--caller_count_ <= entries_.size()) change_.notify_all();
  }

  /// Ends all present and later waits.
  void abort() {
    const std::lock_guard lock(mutex_);
    is_aborted_ = true;
    change_.notify_all();
  }

  /// Returns when `call` is in a bundle, after `max_delay` at the latest. One thread of each bundle gets its
  /// calls, and the others get none.
  std::list<Call> join_bundle(Call call, Clock::duration max_delay) {
    std::list<Call> own_call{std::move(call)};
    std::unique_lock lock(mutex_);
    entries_.push_back({&own_call, max_delay});
    const bool is_complete = change_.wait_for(
        lock, max_delay, [&] { return own_call.empty() || is_aborted_ || entries_.size() >= caller_count_; });
    std::list<Call> bundle;
    if (own_call.empty()) return bundle;
    for (const Entry& entry : entries_) {
      // A call to few nodes must not end the wait of a call to many.
      if (is_complete || entry.max_delay / 2 <= max_delay) bundle.splice(bundle.end(), *entry.call);
    }
    std::erase_if(entries_, [](const Entry& entry) { return entry.call->empty(); });
    change_.notify_all();
    return bundle;
  }

 private:
  struct Entry {
    std::list<Call>* call;  ///< One element, which moves to a bundle without an allocation that could fail.
    Clock::duration max_delay;
  };

  std::mutex mutex_;  ///< Guards all members below.
  std::condition_variable change_;
  std::size_t caller_count_ = 0;
  bool is_aborted_ = false;
  std::vector<Entry> entries_;
};

}  // namespace dfamin
