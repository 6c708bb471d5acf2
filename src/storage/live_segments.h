// Tells an unfinished job's garbage segments from those that it needs. See docs/design/storage.md.
#pragma once

#include <map>
#include <vector>

#include "storage/locator.h"
#include "storage/storage_service.h"

namespace dfamin::storage {

/// What one node must know of a NamedSegments, for one retention. A segment that is garbage stays so, and
/// therefore an outdated value only deletes less.
class LiveSegments {
 public:
  /// Parses a result of LiveSegmentsEncoder. Throws CorruptDataError.
  explicit LiveSegments(ByteSpan encoded);

  /// Its `save_number` is 0.
  SegmentGroup get_group() const { return {header_.job_id, static_cast<Retention>(header_.retention)}; }
  /// Whether no checkpoint names `segment` or ever will. Requires that it is of get_group().
  bool is_garbage(const SegmentRef& segment) const;

 private:
  friend class LiveSegmentsEncoder;

  struct Header {
    std::uint64_t job_id = 0;
    std::uint64_t retention = 0;
    std::uint32_t epoch_number = 0;
    std::uint32_t latest_save_number = 0;
  };
  struct Entry {
    std::uint64_t segment_id = 0;
    std::uint32_t epoch_number = 0;
    std::uint32_t reference_hash = 0;  ///< Differs between the attempts of one write.
  };

  Header header_;
  std::vector<std::uint64_t> omitted_stripes_;  ///< Sorted. Nothing is known about their segments.
  std::vector<Entry> entries_;                  ///< Sorted by `segment_id`.
};

/// Gives each node only the segments of its own stripes.
class LiveSegmentsEncoder {
 public:
  LiveSegmentsEncoder(const NamedSegments& named, Retention retention, const PlacementLog& placement);

  Bytes encode_for_node(NodeId node) const;

 private:
  struct StripeEntries {
    std::set<NodeId> holders;
    std::vector<LiveSegments::Entry> entries;
  };

  LiveSegments::Header header_;
  std::map<std::uint64_t, StripeEntries> stripes_;
};

}  // namespace dfamin::storage
