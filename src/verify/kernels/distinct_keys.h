#pragma once

#include <hwy/base.h>

#include "shard/shard.h"

namespace dfamin::verify {

/// Tests whether uniformly distributed 128-bit keys, added on any rank, are pairwise distinct.
class DistinctKeys {
 public:
  using Key = hwy::uint128_t;

  /// What has_duplicate needs for each key of a slice.
  static constexpr std::size_t kBytesPerKey = 40;

  /// Collective. Restores the keys of `segments`, which is meaningful on rank 0 and empty on other ranks.
  DistinctKeys(const Shard& shard, std::vector<SegmentRef>& segments);

  void add_key(Key key) {
    if (key_count_ % kKeysPerPage == 0) pages_.emplace_back(kKeysPerPage);
    pages_.back()[key_count_++ % kKeysPerPage] = key;
  }

  std::size_t get_key_count() const { return key_count_; }
  std::size_t get_unsaved_count() const { return key_count_ - saved_count_; }

  /// Collective. Stores the unsaved keys, and appends their segments to `segments`.
  void save_keys();

  /// Collective. Exact, and equal on all ranks. `total_count` is the key count of all ranks.
  bool has_duplicate(std::uint64_t total_count, std::size_t slice_count = 1) const;

 private:
  static constexpr std::size_t kKeysPerPage = 4096;

  Key get_key(std::size_t index) const { return pages_[index / kKeysPerPage][index % kKeysPerPage]; }
  /// Collective. Returns whether this rank has found a duplicate.
  bool search_slice(std::size_t slice, std::size_t slice_count, unsigned fingerprint_bits) const;

  const Shard& shard_;
  std::vector<SegmentRef>& segments_;
  std::vector<Buffer<Key>> pages_;  ///< Stolen tasks make the key count unpredictable.
  std::size_t key_count_ = 0;
  std::size_t saved_count_ = 0;
};

}  // namespace dfamin::verify
