// A bit-level code for arrays that consist mostly of zeros or small values. Each nonzero element is the
// number of zeros before it and its value, in exponential Golomb codes whose orders adapt to each batch.
#pragma once

#include <array>
#include <cstdint>

#include "base/buffer.h"

namespace dfamin {

/// Whether `get_value` returns 0 for all of [`first`, `end`). It has no early exit, so that it vectorizes.
bool are_zeros(std::size_t first, std::size_t end, auto get_value) {
  decltype(get_value(first)) bits = 0;
  for (std::size_t position = first; position < end; ++position) bits |= get_value(position);
  return bits == 0;
}

/// Consecutive nonzero elements.
struct SparseBatch {
  static constexpr std::size_t kCapacity = 256;

  std::size_t size = 0;
  std::array<std::uint32_t, kCapacity> positions;
  std::array<std::uint64_t, kCapacity> values;
};

class SparseEncoder {
 public:
  /// Sets the elements [`first`, `end`) to `get_value(position)`. Requires that they follow all earlier ones.
  void add_values(std::uint32_t first, std::uint32_t end, auto get_value) {
    bool follows_zeros = false;
    for (std::size_t position = first; position < end;) {
      std::size_t size = batch_.size;
      const std::size_t limit = std::min<std::size_t>(end, position + SparseBatch::kCapacity - size);
      if (follows_zeros && are_zeros(position, limit, get_value)) position = limit;
      for (; position < limit; ++position) {
        const std::uint64_t value = get_value(position);
        batch_.positions[size] = static_cast<std::uint32_t>(position);
        batch_.values[size] = value;
        size += value != 0 ? 1 : 0;
      }
      follows_zeros = size == batch_.size;
      batch_.size = size;
      if (size >= SparseBatch::kCapacity * 3 / 4) write_batch();
    }
  }

  void add_value(std::uint32_t position, std::uint64_t value) {
    add_values(position, position + 1, [value](std::size_t) { return value; });
  }

  /// Returns no bytes if all elements are zero. Starts a new array.
  Bytes take_bytes();

 private:
  void write_batch();

  SparseBatch batch_;
  std::uint32_t next_position_ = 0;
  Bytes bytes_;
};

class SparseDecoder {
 public:
  /// `size` is that of the array.
  SparseDecoder(ByteSpan bytes, std::uint32_t size) : remaining_(bytes), size_(size) {}

  /// Calls `visit(position, value)` for the nonzero elements, in ascending order. Throws CorruptDataError.
  void for_each_value(auto visit) {
    while (!remaining_.empty()) {
      read_batch();
      for (std::size_t index = 0, size = batch_.size; index < size; ++index)
        visit(batch_.positions[index], batch_.values[index]);
    }
  }

 private:
  void read_batch();

  ByteSpan remaining_;
  std::uint32_t size_;
  std::uint32_t next_position_ = 0;
  SparseBatch batch_;
};

struct SparseCodec {
  using Encoder = SparseEncoder;
  using Decoder = SparseDecoder;
};

}  // namespace dfamin
