#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace dfamin {

/// The symbol of each byte of a payload. A byte without one is not in the alphabet.
using ByteClasses = std::array<std::optional<std::uint32_t>, 256>;

/// Makes each byte below `symbol_count` the symbol of that number.
inline ByteClasses make_identity_classes(std::uint32_t symbol_count) {
  ByteClasses classes;
  for (std::uint32_t byte = 0; byte < classes.size() && byte < symbol_count; ++byte) classes[byte] = byte;
  return classes;
}

}  // namespace dfamin
