#pragma once

#include <cstdint>
#include <utility>

#ifdef DFAMIN_USES_JEMALLOC
#include <jemalloc/jemalloc.h>
#endif

namespace dfamin {

/// Measures what the calling thread has allocated and not freed. Without jemalloc, that is always 0.
class HeapMeter {
 public:
  HeapMeter() { take_peak_bytes(); }

  /// Returns the peak since the last call.
  std::int64_t take_peak_bytes() {
    const std::int64_t growth = read_counter("thread.peak.read");
#ifdef DFAMIN_USES_JEMALLOC
    mallctl("thread.peak.reset", nullptr, nullptr, nullptr, 0);
#endif
    return std::exchange(last_bytes_, read_net_bytes() - base_bytes_) + growth;
  }

  /// Does not count `bytes` any more, which now belong to the storage.
  void exclude_bytes(std::int64_t bytes) { base_bytes_ += bytes; }

 private:
  static std::int64_t read_counter([[maybe_unused]] const char* name) {
    std::int64_t value = 0;
#ifdef DFAMIN_USES_JEMALLOC
    std::size_t size = sizeof value;
    mallctl(name, &value, &size, nullptr, 0);
#endif
    return value;
  }
  static std::int64_t read_net_bytes() {
    return read_counter("thread.allocated") - read_counter("thread.deallocated");
  }

  std::int64_t base_bytes_ = read_net_bytes();
  std::int64_t last_bytes_ = 0;
};

}  // namespace dfamin
