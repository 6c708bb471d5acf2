#pragma once

#include <spdlog/spdlog.h>

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

#include "base/clock.h"

namespace dfamin {

/// Returns early if a stop is requested.
inline void sleep_until(Clock::time_point deadline, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop_token, deadline, [] { return false; });
}

/// Runs `function` on a thread of its own: at once, and then `interval` after each run. An exception is
/// logged, unless it repeats that of the previous run. The destructor waits for the current run.
class PeriodicTask {
 public:
  PeriodicTask(std::string name, std::chrono::milliseconds interval, std::function<void()> function)
      : name_(std::move(name)),
        interval_(interval),
        function_(std::move(function)),
        thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

  /// Skips the rest of the current or next pause. Thread-safe.
  void request_run() {
    const std::lock_guard lock(mutex_);
    is_run_requested_ = true;
    wakeup_.notify_one();
  }

 private:
  void run_loop(const std::stop_token& stop_token) {
    std::string previous_error;
    while (!stop_token.stop_requested()) {
      try {
        function_();
        previous_error.clear();
      } catch (const std::exception& error) {
        if (previous_error != error.what() && !stop_token.stop_requested())
          spdlog::warn("{}: {}", name_, error.what());
        previous_error = error.what();
      }
      std::unique_lock lock(mutex_);
      wakeup_.wait_for(lock, stop_token, interval_, [this] { return is_run_requested_; });
      is_run_requested_ = false;
    }
  }

  const std::string name_;
  const std::chrono::milliseconds interval_;
  const std::function<void()> function_;
  std::mutex mutex_;  // Guards is_run_requested_.
  std::condition_variable_any wakeup_;
  bool is_run_requested_ = false;
  std::jthread thread_;
};

}  // namespace dfamin
