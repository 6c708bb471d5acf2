#pragma once

#include <map>
#include <mutex>

#include "base/segment_store.h"

namespace dfamin {

/// A SegmentStore that keeps copies of the segments that it writes, up to a capacity, and serves reads from
/// them. A rank mostly verifies the part of the certificate that it has written. The verifier trusts none of
/// it, so unlike the result it need not come from storage.
class CertificateCache final : public SegmentStore {
 public:
  CertificateCache(SegmentStore& store, std::uint64_t capacity_bytes)
      : store_(store), free_bytes_(capacity_bytes) {}

  /// The future may be deferred, and must not be used after the destruction of this store.
  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override;
  /// Drops the copy of a segment when its last byte is read.
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override;
  bool is_remote() const override { return store_.is_remote(); }

 private:
  bool reserve_bytes(std::uint64_t size);
  /// The result has no owner if there is no copy of `range`.
  SharedBytes read_copy(const SegmentRange& range);

  SegmentStore& store_;
  std::mutex mutex_;  ///< Guards the members below.
  std::uint64_t free_bytes_;
  std::map<decltype(SegmentRef::locator), SharedBytes> copies_;
};

}  // namespace dfamin
