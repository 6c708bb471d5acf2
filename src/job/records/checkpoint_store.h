// A checkpoint of a large job lists several MB of segments, of which few change between commits. So it is
// cut into content-defined slices, and a stored checkpoint refers to the unchanged slices of earlier ones.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "base/segment_store.h"

namespace dfamin {

/// Not thread-safe.
class SliceWriter {
 public:
  SliceWriter(SegmentStore& store, Retention retention) : store_(store), retention_(retention) {}

  /// Returns when `content` is durable. It depends only on segments of this writer.
  SegmentRef write_slices(ByteSpan content);

 private:
  SegmentStore& store_;
  Retention retention_;
  boost::unordered_flat_map<std::string, SegmentRange>
      stored_slices_;  ///< Of the previous write, by content.
};

/// Returns what write_slices stored. Throws CorruptDataError, UnsupportedVersionError or the errors of
/// `store`. Appends the segments that it has read to `read_segments`, unless that is null.
Bytes read_slices(SegmentStore& store, const SegmentRef& segment,
                  std::vector<SegmentRef>* read_segments = nullptr);

/// Returns `read()`, which decodes what an earlier epoch has stored. If that is corrupt, it is as good as
/// lost, and the job can compute it again.
auto read_computed_data(const auto& read) try { return read(); } catch (const CorruptDataError& error) {
  throw LostSegmentError(error.what());
}

}  // namespace dfamin
