#pragma once

#include <array>

#include "refine/block_layout.h"
#include "refine/fingerprints.h"
#include "refine/partition.h"

namespace dfamin {

/// Some members of one block with one fingerprint.
///
/// A collision merges states, which verification rejects. A job has fewer than 2^33 parts in split blocks.
/// One in a light block has under 2^14 siblings, so 64 bits collide in under 2^-18 of the largest jobs. A
/// heavy block has 78 bits, and the under 2^63 pairs of states collide in under 2^-15 of them.
struct Key {
  std::uint32_t order;  ///< BlockLayout::get_order of the block.
  /// Most significant word first. The last word is odd in a heavy block and 0 in a light one.
  std::array<std::uint32_t, 3> fingerprint;
  StateId count;

  bool is_heavy() const { return fingerprint[2] != 0; }
  /// Compares the block and the fingerprint, without a branch.
  bool has_same_part(const Key& other) const {
    std::array<std::uint64_t, 2> left{};
    std::array<std::uint64_t, 2> right{};
    std::memcpy(left.data(), this, sizeof left);
    std::memcpy(right.data(), &other, sizeof right);
    return ((left[0] ^ right[0]) | (left[1] ^ right[1])) == 0;
  }
};

/// The keys of one rank in one round. Most equal keys are combined; their receiver combines the rest.
struct RoundKeys {
  /// Replaces the keys with those of the states that `fingerprints` has touched, and resets it.
  void collect_keys(Fingerprints& fingerprints, std::span<const Member> members, const BlockLayout& layout);

  Buffer<Key> keys;
  Buffer<TouchedState> touched_states;

 private:
  void combine_adjacent_states(std::span<const StateFingerprint> states, std::span<const Member> members,
                               std::span<TouchedState> touched);
  void hash_candidates(const BlockLayout& layout);
  void insert_candidates();

  /// A direct-mapped table of indexes into `keys`. A hit is checked against the key, so it needs no clearing.
  Buffer<std::uint32_t> key_table_;
  std::size_t previous_key_count_ = 0;
  Buffer<Key> candidates_;       ///< The keys of one batch of states.
  Buffer<std::uint32_t> slots_;  ///< For each candidate, its slot in `key_table_`, and later its key index.
};

}  // namespace dfamin
