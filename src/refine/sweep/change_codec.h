// A code for the child indexes of ghosts, with the interface of base/sparse_codec.h. A wide round changes
// most values of a range, often to the same one. Such *dense* blocks go in bit planes, which are several
// times faster than the sparse code of the other values.
#pragma once

#include "base/plane_codec.h"
#include "base/sparse_codec.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

class ChangeEncoder {
 public:
  /// Sets the elements [`first`, `end`) to `get_value(position)`. Requires that they directly follow the
  /// earlier ones.
  void add_values(std::uint32_t first, std::uint32_t end, auto get_value) {
    for (std::size_t position = first; position < end;) {
      const std::size_t count = std::min(end - position, kPlaneBlockSize - block_size_);
      std::uint32_t* values = block_.data() + block_size_;
      for (std::size_t offset = 0; offset < count; ++offset) values[offset] = get_value(position + offset);
      block_size_ += count;
      block_end_ = narrow_cast(position += count);
      if (block_size_ == kPlaneBlockSize) finish_block();
    }
  }

  /// Returns no bytes if all elements are zero. Starts a new array.
  Bytes take_bytes();

 private:
  void finish_block();

  std::array<std::uint32_t, kPlaneBlockSize> block_{};
  std::size_t block_size_ = 0;
  std::uint32_t block_end_ = 0;  ///< The position after the last value of `block_`.
  Buffer<std::uint32_t> dense_positions_;
  Buffer<std::uint32_t> dense_values_;
  SparseEncoder sparse_encoder_;
};

class ChangeDecoder {
 public:
  /// `size` is that of the array. Throws CorruptDataError.
  ChangeDecoder(ByteSpan bytes, std::uint32_t size);

  /// Calls `visit(position, value)` for at least the nonzero elements, in any order. Throws CorruptDataError.
  void for_each_value(auto visit) {
    const std::uint32_t* values = dense_values_.data();
    for (const std::uint32_t first : dense_positions_) {
      for (std::uint32_t position = first; position < first + kPlaneBlockSize; ++position)
        visit(position, *values++);
    }
    SparseDecoder(sparse_bytes_, size_).for_each_value(visit);
  }

 private:
  Buffer<std::uint32_t> dense_positions_;
  Buffer<std::uint32_t> dense_values_;
  ByteSpan sparse_bytes_;
  std::uint32_t size_;
};

struct ChangeCodec {
  using Encoder = ChangeEncoder;
  using Decoder = ChangeDecoder;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
