#pragma once

#include "refine/split/key.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Merges most keys that have the same block and fingerprint.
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
