#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "storage/fragment_record.h"

namespace dfamin::storage {

/// The segments that a node has fragments of. There is no central list of segments: a node learns what it
/// lacks by sending each peer one digest per group of the segments that both should know. The peer replies
/// with one FragmentId for each segment of the groups that differ.
class Inventory {
 public:
  Inventory(const PlacementLog& placement, std::span<const FragmentId> fragments);

  /// The present and former holders of the segments.
  std::set<NodeId> list_holders() const;

  Bytes make_request(NodeId peer) const;
  /// Throws UnavailableError if `peer` has another placement version.
  Bytes answer_request(NodeId peer, ByteSpan request) const;

 private:
  std::map<SegmentGroup, std::vector<FragmentId>> list_shared_segments(NodeId peer) const;

  std::uint32_t placement_version_;
  /// One fragment of each segment, by the sorted present and former holders of the segment.
  std::map<std::vector<NodeId>, std::vector<FragmentId>> segments_by_holders_;
};

}  // namespace dfamin::storage
