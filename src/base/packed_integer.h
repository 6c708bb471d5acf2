#pragma once

#include <concepts>
#include <cstdint>

namespace dfamin {

/// A 64-bit integer with the alignment of a 32-bit one. A class, because a typedef would lose its alignment
/// as a template argument.
class [[gnu::packed, gnu::aligned(4)]] PackedUint64 {
 public:
  PackedUint64() = default;
  constexpr PackedUint64(std::convertible_to<std::uint64_t> auto value) : value_(value) {}

  constexpr operator std::uint64_t() const { return value_; }
  constexpr PackedUint64& operator+=(std::uint64_t value) { return *this = value_ + value; }
  constexpr PackedUint64& operator-=(std::uint64_t value) { return *this = value_ - value; }

 private:
  std::uint64_t value_;
};

}  // namespace dfamin
