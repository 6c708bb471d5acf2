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
};

/// A state with a nonzero fingerprint.
struct TouchedState {
  Position position;
  std::uint32_t key_index;
};

/// The keys of one rank in one round. Most equal keys are combined; their receiver combines the rest.
struct RoundKeys {
  /// Replaces the keys with those of the states that `fingerprints` has touched, and resets it.
  void collect_keys(Fingerprints& fingerprints, std::span<const Member> members, const BlockLayout& layout);

  Buffer<Key> keys;
  Buffer<TouchedState> touched_states;

 private:
  static constexpr unsigned kCacheBits = 13;
  /// Leaves 15 bits of the last word, which encode_records sends as two bytes.
  static constexpr unsigned kDroppedBitCount = 17;

  struct CacheEntry {
    std::uint64_t high;
    std::uint64_t rest;    ///< The block and the last word of the fingerprint.
    std::uint64_t serial;  ///< Counts the keys of all rounds, so that old entries need no clearing.
  };

  void add_states(std::span<const StateFingerprint> states, std::span<const Member> members,
                  const BlockLayout& layout);

  Buffer<CacheEntry> cache_{std::size_t{1} << kCacheBits, CacheEntry{}};  ///< Recent keys, by hash.
  std::uint64_t first_serial_ = 1;
  Buffer<std::uint64_t> blocks_and_low_words_;
};

}  // namespace dfamin
