#pragma once

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>
#include <thread>

namespace dfamin {

/// A pool for blocking tasks that starts a thread only when none is idle. The destructor waits for the
/// running tasks and discards the others.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~WorkerPool() { pool_.stop(); }

  /// Thread-safe. `task` must not throw.
  void submit_task(std::function<void()> task) {
    const std::scoped_lock lock(mutex_);
    if (threads_.size() < std::min(++task_count_, max_thread_count_))
      threads_.emplace_back([this] { pool_.attach(); });
    boost::asio::post(pool_, [this, task = std::move(task)] {
      task();
      --task_count_;
    });
  }

 private:
  const std::size_t max_thread_count_;
  std::atomic<std::size_t> task_count_ = 0;  ///< Queued or running.
  boost::asio::thread_pool pool_{0};
  std::mutex mutex_;  ///< Guards `threads_`.
  std::vector<std::jthread> threads_;
};

}  // namespace dfamin
