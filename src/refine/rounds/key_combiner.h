#pragma once

#include <array>

#include "refine/blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Some members of one block with one fingerprint. docs/algorithm.md bounds the probability of a collision.
struct Key {
  /// The bits of the last word of `fingerprint` that KeyGrouper can sort by.
  static constexpr unsigned kMaxLastWordBits = 24;

  PackedId order;  ///< BlockLayout::get_order of the block.
  /// Most significant word first. The last word is odd in a heavy block and 0 in a light one.
  std::array<std::uint32_t, 3> fingerprint;
  PackedId weighted_size;

  bool is_heavy() const { return fingerprint[2] % 2 != 0; }
  /// Compares the block and the fingerprint, without a branch.
  bool has_same_subblock(const Key& other) const {
    struct Words {
      std::uint64_t first;
      std::uint64_t second;
    };
    // The block and the fingerprint are adjacent. With 32-bit IDs, these 16 bytes are all of them.
    Words left{};
    Words right{};
    std::memcpy(&left, this, sizeof left);
    std::memcpy(&right, &other, sizeof right);
    const std::uint32_t remaining_bits = kWordsPerId > 1 ? fingerprint[2] ^ other.fingerprint[2] : 0;
    return ((left.first ^ right.first) | (left.second ^ right.second) | remaining_bits) == 0;
  }
};

/// Adds up the sizes of most keys that have the same block and fingerprint.
class KeyCombiner {
 public:
  static constexpr std::size_t kMaxBatchSize = 256;

  /// Adds 1 to kMaxBatchSize keys, and sets `key_indexes[i]` to the index of `batch[i]` in take_keys.
  void add_keys(std::span<const Key> batch, std::uint32_t* key_indexes);

  std::size_t get_key_count() const { return keys_.size(); }
  /// Returns the keys since the last call.
  Buffer<Key> take_keys();

 private:
  Buffer<Key> keys_;
  /// Direct-mapped. An entry is an index into `keys_` plus a tag, which saves most reads of other keys. A hit
  /// is checked against the key, so the table needs no clearing.
  Buffer<std::uint32_t> table_;
  std::size_t previous_key_count_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
