#pragma once

#include <hwy/base.h>

#include "shard/shard.h"

namespace dfamin::verify {

/// Tests whether uniformly distributed 128-bit keys, added on any rank, are pairwise distinct.
class DistinctKeys {
 public:
  using Key = hwy::uint128_t;

  /// Collective. Restores the keys of `segments`, which is meaningful on rank 0 and empty on other ranks.
  DistinctKeys(const Shard& shard, std::vector<SegmentRef>& segments, std::size_t capacity);

  void add_key(Key key) { keys_.push_back(key); }

  std::size_t get_key_count() const { return keys_.size(); }
  std::size_t get_unsaved_count() const { return keys_.size() - saved_count_; }

  /// Collective. Stores the unsaved keys, and appends their segments to `segments`.
  void save_keys();

  /// Collective. Exact, and equal on all ranks. `total_count` is the key count of all ranks.
  bool has_duplicate(std::uint64_t total_count) const;

 private:
  const Shard& shard_;
  std::vector<SegmentRef>& segments_;
  Buffer<Key> keys_;
  std::size_t saved_count_ = 0;
};

}  // namespace dfamin::verify
