#pragma once

#include <cstdint>

namespace dfamin {

/// How a row enters the digest (docs/reference/formats.md). A job keeps the formula that it was created with.
enum class DigestFormula : std::uint8_t {
  kSeeded = 1,   ///< The state is only the seed of the row's hash. Of the jobs of releases before 0.4.0.
  kCurrent = 2,  ///< Where has_weak_seed holds, that hash is hashed again together with the state.
};

/// Whether a change of a row can cancel a change of its XXH3 seed. Up to 240 bytes, XXH3 only XORs the seed
/// into 8-byte words. Words that overlap by half, as for an even `symbol_count` above 2, prevent that.
constexpr bool has_weak_seed(std::uint32_t symbol_count) {
  return symbol_count == 2 || (symbol_count % 2 == 1 && symbol_count < 60);
}

}  // namespace dfamin
