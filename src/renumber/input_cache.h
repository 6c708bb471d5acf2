#pragma once

#include <map>
#include <mutex>

#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// A SegmentStore that keeps the ranges that it reads in memory, up to a capacity. A rank reads the same
/// ranges of the input to sample, to shuffle and to check them.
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

  /// Keeps the cached ranges, and adds no others.
  void freeze_content();

 private:
  using Key = std::array<std::uint64_t, sizeof(SegmentRange) / sizeof(std::uint64_t)>;

  SegmentStore& store_;
  std::mutex mutex_;  ///< Guards the members below.
  std::uint64_t free_bytes_;
  std::map<Key, LoadedPiece> pieces_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
