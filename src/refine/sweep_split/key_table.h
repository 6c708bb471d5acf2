#pragma once

#include "refine/sweep_split/sweep_key.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Merges the keys that have the same block and fingerprint.
class KeyTable {
 public:
  static constexpr std::size_t kMaxBatchSize = 256;

  /// Adds at most kMaxBatchSize keys, and sets `key_indexes[i]` to the index of `batch[i]` in get_keys.
  /// `kAscend` promises that the states of the keys ascend over all calls.
  template <bool kAscend = false>
  void add_keys(std::span<const SweepKey> batch, std::uint32_t* key_indexes);

  /// Like add_keys, but merges nothing. After it, add_keys requires clear_keys.
  void append_keys(std::span<const SweepKey> batch, std::uint32_t* key_indexes);

  /// In the order of their first occurrence.
  std::span<SweepKey> get_keys() { return keys_; }

  void reserve_keys(std::size_t count) {
    reserved_count_ = count;
    keys_.reserve(count + kMaxBatchSize);
  }

  /// Frees the memory that only add_keys needs.
  void release_entries() { entries_ = {}; }

  /// Keeps the memory.
  void clear_keys();

 private:
  void grow_table();

  Buffer<SweepKey> keys_;
  /// Linear probing. An entry is 0, or has 1 + an index into `keys_` in its low `table_bits_`, and further
  /// bits of the hash above them.
  Buffer<std::uint32_t> entries_;
  std::size_t reserved_count_ = 0;
  unsigned table_bits_ = 0;
  bool has_entries_ = false;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
