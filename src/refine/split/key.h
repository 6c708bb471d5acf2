#pragma once

#include <array>

#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Some members of one block with one fingerprint. docs/algorithm.md bounds the probability of a collision.
struct Key {
  /// Two of these fill a PackedId, so that a key has no padding.
  using HalfId = std::conditional_t<kIdWidth == IdWidth::k64, std::uint32_t, std::uint16_t>;

  /// The most bits of `tail` that KeyGrouper can sort by.
  static constexpr unsigned kMaxTailBits = kIdWidth == IdWidth::k64 ? 24 : 16;

  PackedId order;                            ///< BlockLayout::get_order of the block.
  std::array<std::uint32_t, 2> fingerprint;  ///< Most significant word first.
  HalfId tail;    ///< Further bits of the fingerprint. Odd in a heavy block, and 0 in a light one.
  HalfId radius;  ///< The least radius of the members (closure/regions.h), or 0 if there are no regions.
  PackedId weighted_size;

  bool is_heavy() const { return tail % 2 != 0; }
  /// Compares the block and the fingerprint, without a branch.
  bool has_same_subblock(const Key& other) const {
    struct Words {
      std::uint64_t first;
      std::uint64_t second;
    };
    // With 32-bit IDs, these 16 bytes have the block, the fingerprint, the tail and then the radius.
    Words left{};
    Words right{};
    std::memcpy(&left, this, sizeof left);
    std::memcpy(&right, &other, sizeof right);
    const std::uint64_t second_bits = left.second ^ right.second;
    const std::uint64_t remaining_bits =
        kWordsPerId > 1 ? second_bits | (tail ^ other.tail) : second_bits << 8 * sizeof radius;
    return ((left.first ^ right.first) | remaining_bits) == 0;
  }
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
