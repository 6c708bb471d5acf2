#pragma once

#include <cstdint>
#include <cstdlib>

#include "base/serialization.h"

namespace dfamin {

/// Defined by each fuzzer. It may reject `input` with CorruptDataError or InvalidInputError.
void fuzz_input(ByteReader input);

inline void require_property(bool holds) {
  if (!holds) std::abort();
}

/// Changes bytes at the offsets that `input` lists, so that a fuzzer starts from valid encodings.
inline void mutate_bytes(ByteReader input, Bytes& bytes) {
  while (input.get_remaining().size() >= 3) {
    const std::size_t offset = input.read_value<std::uint16_t>() % bytes.size();
    bytes[offset] ^= input.read_value<std::byte>();
  }
}

}  // namespace dfamin
