#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

namespace dfamin {

/// Runs tasks on up to `thread_count` threads, and passes their results to `consume` in order of submission,
/// on the submitting thread. A task's exception is rethrown in place of its result, after which the pipeline
/// may only be destroyed. Each thread has one `Scratch` that its tasks reuse. With a `thread_count` of 1,
/// tasks run on the submitting thread. The destructor waits for running tasks and discards the others.
template <typename Scratch, typename Result>
class OrderedPipeline {
 public:
  OrderedPipeline(unsigned thread_count, std::function<void(Result)> consume)
      : thread_count_(thread_count), consume_(std::move(consume)) {}

  ~OrderedPipeline() {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    task_available_.notify_all();
  }

  /// `task` is callable as Result(Scratch&). Blocks while two results per thread are outstanding.
  template <typename Task>
  void submit_task(Task task) {
    if (thread_count_ <= 1) return consume_(task(inline_scratch_));
    if (results_.size() >= 2 * thread_count_) consume_oldest_result();
    {
      const std::scoped_lock lock(mutex_);
      results_.push_back(tasks_.emplace_back(std::move(task)).get_future());
    }
    task_available_.notify_one();
    if (threads_.size() < thread_count_) threads_.emplace_back([this] { run_tasks(); });
  }

  /// Consumes the results of all submitted tasks.
  void drain_results() {
    while (!results_.empty()) consume_oldest_result();
  }

 private:
  void consume_oldest_result() {
    std::future<Result> result = std::move(results_.front());
    results_.pop_front();
    consume_(result.get());
  }

  void run_tasks() {
    Scratch scratch;
    while (true) {
      std::unique_lock lock(mutex_);
      task_available_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
      if (is_stopping_) return;
      std::packaged_task<Result(Scratch&)> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task(scratch);
    }
  }

  std::size_t thread_count_;
  std::function<void(Result)> consume_;
  Scratch inline_scratch_;
  std::deque<std::future<Result>> results_;

  std::mutex mutex_;  ///< Guards `tasks_` and `is_stopping_`.
  std::condition_variable task_available_;
  std::deque<std::packaged_task<Result(Scratch&)>> tasks_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;  ///< Last, so that the threads are joined first.
};

}  // namespace dfamin
