#pragma once

#include <map>
#include <mutex>

#include "storage/fragment_disk.h"
#include "storage/placement_tracker.h"

namespace dfamin::storage {

/// Frees the fragments of a slot that has moved, once its holder confirms its own. Thread-safe.
///
/// A node confirms only fragments that its placement log assigns to it, and deletes only while it has the log
/// of the confirmation, which assigns them to another node. So two nodes never rely on each other.
class FragmentHandover {
 public:
  FragmentHandover(NodeId node, FragmentDisk& disk, const PlacementTracker& tracker)
      : node_(node), disk_(disk), tracker_(tracker) {}

  /// Returns a request of kConfirmFragments for each healthy holder of fragments that this node need not
  /// keep.
  std::map<NodeId, Bytes> make_requests(const PlacementView& view) const;
  Bytes answer_request(ByteSpan request);
  /// Deletes the fragments of the `reply` to a request that was made with `placement`. Returns their number.
  std::size_t delete_confirmed_fragments(const PlacementLog& placement, Bytes reply);

 private:
  const NodeId node_;
  FragmentDisk& disk_;
  const PlacementTracker& tracker_;
  std::mutex mutex_;  ///< Makes the comparison of the logs atomic with the confirmation or deletion.
};

}  // namespace dfamin::storage
