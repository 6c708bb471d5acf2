#pragma once

#include <concepts>
#include <cstdint>

#include "base/buffer.h"

namespace dfamin {

/// A 32-bit index that reads as an integer, but that neither an integer nor an index of another `Tag`
/// converts to implicitly.
template <typename Tag>
class TypedIndex {
 public:
  TypedIndex() = default;
  constexpr explicit TypedIndex(std::integral auto value) : value_(static_cast<std::uint32_t>(value)) {}

  constexpr operator std::uint32_t() const { return value_; }
  constexpr TypedIndex& operator++() {
    ++value_;
    return *this;
  }
  constexpr TypedIndex add_offset(std::uint32_t offset) const { return TypedIndex(value_ + offset); }

 private:
  std::uint32_t value_;
};

/// Views integers or typed indexes as integers, for kernels that serve all of them.
template <typename Index>
requires std::convertible_to<Index, std::uint32_t> &&
    (sizeof(Index) == sizeof(std::uint32_t)) auto get_integers(std::span<Index> indexes) {
  using Integer = std::conditional_t<std::is_const_v<Index>, const std::uint32_t, std::uint32_t>;
  return std::span(reinterpret_cast<Integer*>(indexes.data()), indexes.size());
}

/// A buffer that only an `Index` subscripts.
template <typename Index, typename T>
class IndexedBuffer : public Buffer<T> {
 public:
  using Buffer<T>::Buffer;

  T& operator[](Index index) { return Buffer<T>::operator[](index); }
  const T& operator[](Index index) const { return Buffer<T>::operator[](index); }
};

}  // namespace dfamin
