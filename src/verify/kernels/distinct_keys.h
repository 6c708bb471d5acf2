#pragma once

#include <hwy/base.h>

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Tests whether uniformly distributed 128-bit keys, added on any rank, are pairwise distinct.
class DistinctKeys {
 public:
  using Key = hwy::uint128_t;

  /// What has_duplicate needs for each key of a slice.
  static constexpr std::size_t kBytesPerKey = 40;

  /// Restores this rank's share of the keys of `segments`, which is equal on all ranks.
  DistinctKeys(const Shard& shard, std::vector<SegmentRef>& segments, std::size_t expected_count);

  void add_key(Key key) {
    Buffer<Key>& keys = buckets_[(key.lo >> 32) % kBucketCount].keys;
    // Stolen tasks can exceed the expected count, but rarely by much.
    if (keys.size() == keys.capacity()) keys.reserve(keys.size() + keys.size() / 4);
    keys.push_back(key);
    ++key_count_;
  }

  std::size_t get_key_count() const { return key_count_; }
  std::size_t get_unsaved_count() const { return key_count_ - saved_count_; }

  /// Collective. Stores the unsaved keys, and appends their segments to `segments` on rank 0.
  void save_keys();

  /// Collective. Returns true on some rank exactly if two keys are equal. `total_count` is the key count of
  /// all ranks.
  bool has_duplicate(std::uint64_t total_count, std::size_t slice_count = 1) const;

 private:
  static constexpr std::size_t kBucketCount = 16;

  /// A slice consists of whole buckets.
  struct Bucket {
    Buffer<Key> keys;
    std::size_t saved_count = 0;
  };

  /// Collective. Returns whether this rank has found a duplicate.
  bool search_slice(std::size_t slice, std::size_t slice_count, unsigned fingerprint_bits) const;

  const Shard& shard_;
  std::vector<SegmentRef>& segments_;
  std::array<Bucket, kBucketCount> buckets_;
  std::size_t key_count_ = 0;
  std::size_t saved_count_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
