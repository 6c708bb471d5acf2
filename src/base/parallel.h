// Fork-join parallelism.
#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace dfamin {

/// Calls `function()` on `thread_count` threads, of which the caller is one. Waits for all, and then rethrows
/// an exception of one.
void run_on_threads(unsigned thread_count, const auto& function) {
  std::vector<std::future<void>> others;
  for (unsigned thread = 1; thread < thread_count; ++thread)
    others.push_back(std::async(std::launch::async, [&] { function(); }));
  function();
  for (std::future<void>& other : others) other.get();
}

/// Calls `function(first, end)` concurrently, for ranges of up to `range_size` that cover [0, `count`).
void for_each_range(std::size_t count, std::size_t range_size, unsigned thread_count, const auto& function) {
  std::atomic<std::size_t> next_index = 0;
  run_on_threads(std::min<std::size_t>(thread_count, (count + range_size - 1) / range_size), [&] {
    for (std::size_t first = 0; (first = next_index.fetch_add(range_size)) < count;)
      function(first, std::min(first + range_size, count));
  });
}

}  // namespace dfamin
