#pragma once

#include <cstdint>

namespace dfamin {

/// In a loop that passes over an array and is at `element`, prefetches what it will need soon. That may be
/// beyond the array. The processor's own prefetcher stops at each 4 KiB, which costs such a loop a third of
/// its speed.
[[gnu::always_inline]] inline void prefetch_ahead(const void* element) {
  constexpr std::uintptr_t kDistanceBytes = 2048;
  const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(element) + kDistanceBytes;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): pointer arithmetic must not leave the array.
  __builtin_prefetch(reinterpret_cast<const void*>(address), /*rw=*/0, /*locality=*/1);
}

}  // namespace dfamin
