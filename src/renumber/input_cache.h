#pragma once

#include <map>
#include <mutex>

#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// A SegmentStore that keeps the ranges that it reads in memory, up to a capacity. A rank reads the same
/// ranges of the user's input to sample, to shuffle and to check them. It reads those of the internal
/// datasets to minimize, to translate and to check them.
class InputCache final : public SegmentStore {
 public:
  InputCache(SegmentStore& store, std::uint64_t capacity_bytes)
      : store_(store), free_bytes_(capacity_bytes) {}

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    return store_.put_segment(std::move(content), retention);
  }
  /// Reads a range again if its bytes have changed in memory.
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override;
  bool is_remote() const override { return store_.is_remote(); }

  /// Like put_segment with Retention::kScratch, but also keeps the segment. The future may be deferred, and
  /// must not be used after the destruction of this store.
  std::future<SegmentRef> put_cached_segment(Bytes content);

  /// Decides whether later reads add their ranges. Cached ones stay.
  void set_caches_reads(bool caches_reads);

 private:
  using Key = std::array<std::uint64_t, sizeof(SegmentRange) / sizeof(std::uint64_t)>;

  /// Both require the lock. The result has no owner unless `range` is cached.
  SharedBytes find_range(const SegmentRange& range) const;
  bool reserve_bytes(std::uint64_t size);

  SegmentStore& store_;
  std::mutex mutex_;  ///< Guards the members below.
  std::uint64_t free_bytes_;
  bool caches_reads_ = false;
  std::map<Key, LoadedPiece> pieces_;
  std::map<decltype(SegmentRef::locator), SharedBytes> written_segments_;
};

/// Stores each segment of Retention::kResult as scratch data. It is for internal results, which are needed
/// only until the job ends. With `keeps_writes`, it uses InputCache::put_cached_segment.
class InternalResultStore final : public SegmentStore {
 public:
  InternalResultStore(InputCache& cache, bool keeps_writes) : cache_(cache), keeps_writes_(keeps_writes) {}

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    if (retention != Retention::kResult) return cache_.put_segment(std::move(content), retention);
    return keeps_writes_ ? cache_.put_cached_segment(std::move(content))
                         : cache_.put_segment(std::move(content), Retention::kScratch);
  }
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    return cache_.read_ranges(ranges);
  }
  bool is_remote() const override { return cache_.is_remote(); }

 private:
  InputCache& cache_;
  bool keeps_writes_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
