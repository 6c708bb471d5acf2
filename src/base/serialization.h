// Sequential encoding of trivially copyable values and arrays of them, in the little-endian host layout.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"

namespace dfamin {

static_assert(std::endian::native == std::endian::little, "all formats are little-endian");

/// A type without padding, whose bytes can therefore be stored and sent.
template <typename T>
concept Serializable = std::has_unique_object_representations_v<T>;

inline ByteSpan view_as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view view_as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

class ByteWriter {
 public:
  void write_bytes(ByteSpan bytes) { bytes_.append(bytes); }

  template <Serializable T>
  void write_value(const T& value) {
    write_bytes(std::as_bytes(std::span(&value, 1)));
  }

  /// Writes the element count and the elements of a vector, buffer, span or string.
  template <std::ranges::contiguous_range Range>
  void write_array(const Range& values) {
    static_assert(Serializable<std::ranges::range_value_t<Range>>);
    write_value<std::uint64_t>(std::ranges::size(values));
    write_bytes(std::as_bytes(std::span(values)));
  }

  Bytes take_bytes() { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

/// Reads what ByteWriter wrote. Throws CorruptDataError instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : remaining_(bytes) {}

  ByteSpan get_remaining() const { return remaining_; }

  ByteSpan read_bytes(std::size_t size) {
    require_elements(size, 1);
    const ByteSpan bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  template <Serializable T>
  T read_value() {
    T value;
    std::memcpy(&value, read_bytes(sizeof value).data(), sizeof value);
    return value;
  }

  /// `Container` is a std::vector, Buffer or std::string.
  template <typename Container>
  Container read_array() {
    constexpr std::size_t kElementSize = sizeof(typename Container::value_type);
    const auto count = read_value<std::uint64_t>();
    require_elements(count, kElementSize);
    Container values;
    values.resize(count);
    if (count > 0) std::memcpy(values.data(), read_bytes(count * kElementSize).data(), count * kElementSize);
    return values;
  }

 private:
  void require_elements(std::uint64_t count, std::size_t element_size) const {
    if (count > remaining_.size() / element_size) throw CorruptDataError("encoded data is truncated");
  }

  ByteSpan remaining_;
};

}  // namespace dfamin
