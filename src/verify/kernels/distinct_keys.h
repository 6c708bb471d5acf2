#pragma once

#include <hwy/base.h>

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Tests whether uniformly distributed 128-bit keys, added on any rank, are pairwise distinct.
class DistinctKeys {
 public:
  using Key = hwy::uint128_t;

  /// What has_duplicate needs for each key of a slice, the key included.
  static constexpr std::size_t kBytesPerKey = 44;

  /// `segments` has the keys of earlier runs, and is equal on all ranks. Keys beyond `max_memory_bytes` go to
  /// a scratch file.
  DistinctKeys(const Shard& shard, std::vector<SegmentRef>& segments, std::size_t max_memory_bytes);

  /// Returns the term of `key` in a sum of keys.
  static std::uint64_t fold_key(Key key) { return mix_bits(key.lo) + key.hi; }

  void add_key(Key key) {
    Bucket& bucket = buckets_[(key.lo >> 32) % kBucketCount];
    bucket.last_keys.push_back(key);
    __builtin_prefetch(bucket.last_keys.end() + 8, /*rw=*/1);
    if (bucket.last_keys.size() == block_key_count_) end_block(bucket);
  }

  /// Collective. Stores the unsaved keys, and appends their segments to `segments` on rank 0.
  void save_keys();

  /// Collective, and the last call. Returns true on some rank exactly if two keys are equal. `total_count` is
  /// the key count of all ranks.
  bool has_duplicate(std::uint64_t total_count, std::size_t slice_count = 1);

  /// Returns the sum of the keys that has_duplicate has compared on all ranks. A key that is lost or changed
  /// in a scratch file or a segment would hide its duplicate, so the caller compares this with its own sum.
  std::uint64_t get_compared_sum() const { return compared_sum_; }

 private:
  static constexpr std::size_t kBucketCount = 16;

  struct Block {
    /// Throws ScratchError.
    void append_keys(Buffer<Key>& destination) const;

    Buffer<Key> keys;
    std::optional<ScratchRecord> spilled;
  };

  /// A slice consists of whole buckets.
  struct Bucket {
    std::vector<Block> blocks;
    std::size_t saved_block_count = 0;
    std::size_t key_count = 0;  ///< Of `blocks`.
    Buffer<Key> last_keys;
  };

  void end_block(Bucket& bucket);
  /// Adds this rank's share of the keys of earlier runs.
  void restore_keys();

  const Shard& shard_;
  std::vector<SegmentRef>& segments_;
  std::size_t earlier_segment_count_;
  std::size_t spare_bytes_;
  std::size_t block_key_count_;
  ScratchWriter scratch_writer_;
  std::array<Bucket, kBucketCount> buckets_;
  std::uint64_t compared_sum_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
