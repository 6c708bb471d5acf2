#pragma once

#include <concepts>
#include <cstdint>
#include <utility>

#include "base/buffer.h"
#include "base/narrowing.h"
#include "base/packed_integer.h"

namespace dfamin {

/// The unsigned integer of the size of `Index`, which has 4 or 8 bytes.
template <typename Index>
using IntegerOfSize =
    std::conditional_t<sizeof(Index) == sizeof(std::uint32_t), std::uint32_t, std::uint64_t>;

/// An index that reads as an integer, but that neither an integer nor an index of another `Tag` converts to
/// implicitly. `Storage` is std::uint32_t or PackedUint64.
template <typename Tag, typename Storage = std::uint32_t>
class TypedIndex {
 public:
  using Integer = IntegerOfSize<Storage>;

  TypedIndex() = default;
  constexpr explicit TypedIndex(std::integral auto value) : value_(static_cast<Integer>(value)) {
    assert(std::in_range<Integer>(value));
    assert(sizeof(value) <= sizeof(Integer) || !overflows_32_bits(value));
  }
  constexpr explicit TypedIndex(PackedUint64 value) : TypedIndex(std::uint64_t{value}) {}

  constexpr operator Integer() const { return value_; }
  constexpr TypedIndex& operator++() {
    value_ += 1;
    return *this;
  }
  constexpr TypedIndex add_offset(Integer offset) const { return TypedIndex(value_ + offset); }

 private:
  Storage value_;
};

/// Views integers or typed indexes as integers, for kernels that serve all of them. Requires their alignment,
/// which a Buffer has.
template <std::convertible_to<std::uint64_t> Index>
auto get_integers(std::span<Index> indexes) {
  using Integer =
      std::conditional_t<std::is_const_v<Index>, const IntegerOfSize<Index>, IntegerOfSize<Index>>;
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
