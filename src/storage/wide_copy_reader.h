#pragma once

#include <list>
#include <mutex>

#include "storage/storage_node.h"

namespace dfamin::storage {

/// Reads ranges from the stripes, and from the wide copy of each segment whose stripe is unreadable. That
/// takes the whole segment, so it keeps the latest ones. Thread-safe.
class WideCopyReader {
 public:
  explicit WideCopyReader(StorageNode& node) : node_(node) {}

  std::vector<SharedBytes> read_ranges(Session& session, std::uint64_t job_id,
                                       std::span<const SegmentRange> ranges);

 private:
  using Contents = std::list<std::pair<FragmentId, SharedBytes>>;

  /// Whether a read from the stripes would probably wait in vain.
  bool expects_unreadable_stripe(std::uint64_t job_id, std::span<const SegmentRange> ranges);
  /// Sets the `results` that are unset, and whose stripes are unreadable. Returns whether there were any.
  bool read_copied_ranges(Session& session, std::uint64_t job_id, std::span<const SegmentRange> ranges,
                          std::vector<SharedBytes>& results);
  /// Returns nothing if the copy of `segment` is unreadable too.
  std::optional<SharedBytes> load_segment(Session& session, const FragmentId& segment);

  StorageNode& node_;
  /// Is held while a segment is decoded, which bounds the memory.
  std::timed_mutex load_mutex_;
  std::mutex mutex_;   ///< Guards the members below.
  Contents contents_;  ///< The most recently used first.
  Clock::time_point expiry_time_{};
};

}  // namespace dfamin::storage
