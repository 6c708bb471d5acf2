#include "server/worker_pool.h"

namespace dfamin {

WorkerPool::~WorkerPool() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  task_available_.notify_all();
}

void WorkerPool::submit_task(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  if (tasks_.size() >= idle_thread_count_ && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] { run_tasks(); });
  }
  tasks_.push_back(std::move(task));
  task_available_.notify_one();
}

void WorkerPool::run_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    task_available_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace dfamin
