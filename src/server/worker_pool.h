#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace dfamin {

/// Runs blocking tasks in order of submission. Starts a thread only when none is idle, so that an unused pool
/// costs nothing. The destructor waits for the running tasks and discards the others.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~WorkerPool();

  /// Thread-safe. `task` must not throw.
  void submit_task(std::function<void()> task);

 private:
  void run_tasks();

  const std::size_t max_thread_count_;
  std::mutex mutex_;  ///< Guards all members below.
  std::condition_variable task_available_;
  std::deque<std::function<void()>> tasks_;
  std::size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace dfamin
