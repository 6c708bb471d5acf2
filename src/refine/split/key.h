#pragma once

#include <array>
#include <cstddef>

#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Some members of one block with one fingerprint. docs/design/algorithm.md bounds the collision probability.
struct Key {
  /// The most bits of `tail` that KeyGrouper can sort by.
  static constexpr unsigned kMaxTailBits = kIdWidth == IdWidth::k64 ? 24 : 16;

  PackedId sort_key;                         ///< BlockLayout::get_sort_key of the block.
  std::array<std::uint32_t, 2> fingerprint;  ///< Most significant word first.
  std::uint32_t tail;  ///< Further bits of the fingerprint. Odd in a heavy block, and 0 in a light one.
  PackedId weighted_size;

  bool is_heavy() const { return tail % 2 != 0; }
  /// Compares the block and the fingerprint, without a branch.
  bool has_same_subblock(const Key& other) const {
    // No load includes the size, which the combiner has often just stored: that would stall the load.
    const auto compare_word = [&](std::size_t offset) {
      std::uint64_t left = 0;
      std::uint64_t right = 0;
      std::memcpy(&left, reinterpret_cast<const std::byte*>(this) + offset, sizeof left);
      std::memcpy(&right, reinterpret_cast<const std::byte*>(&other) + offset, sizeof right);
      return left ^ right;
    };
    constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
    return (compare_word(0) | (kWordsPerId > 1 ? compare_word(kWordBytes) : 0) |
            compare_word(offsetof(Key, weighted_size) - kWordBytes)) == 0;
  }
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
