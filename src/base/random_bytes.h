#pragma once

#include <unistd.h>

#include <system_error>

#include "base/buffer.h"

namespace dfamin {

/// Every bit comes from the operating system's random generator.
inline Bytes draw_random_bytes(std::size_t size) {
  constexpr std::size_t kMaxEntropyBytes = 256;
  Bytes bytes(size);
  for (std::size_t offset = 0; offset < size; offset += kMaxEntropyBytes) {
    if (getentropy(&bytes[offset], std::min(kMaxEntropyBytes, size - offset)) != 0)
      throw std::system_error(errno, std::generic_category(), "getentropy");
  }
  return bytes;
}

}  // namespace dfamin
