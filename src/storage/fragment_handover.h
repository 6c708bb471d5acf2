#pragma once

#include <map>
#include <mutex>

#include "storage/fragment_disk.h"
#include "storage/placement_tracker.h"

namespace dfamin::storage {

/// Frees the fragments of a slot that has moved, once its holder confirms its own. Frees a fragment that
/// is no longer required once the holders confirm all that are. Thread-safe.
///
/// A node confirms only fragments that its placement log assigns to it, and deletes only while it has the log
/// of the confirmation, which does not assign them to it. So two nodes never rely on each other.
class FragmentHandover {
 public:
  FragmentHandover(NodeId node, FragmentDisk& disk, const PlacementTracker& tracker)
      : node_(node), disk_(disk), tracker_(tracker) {}

  /// Returns a request of kConfirmFragments for each healthy node whose fragments replace some of this one.
  std::map<NodeId, Bytes> make_requests(const PlacementView& view) const;
  Bytes answer_request(ByteSpan request);
  /// Deletes the fragments whose replacements are in `replies`, which answer the requests that were made with
  /// `view`. Returns their number.
  std::size_t delete_confirmed_fragments(const PlacementView& view, std::map<NodeId, Bytes> replies);

 private:
  using Replacements = std::vector<std::pair<NodeId, FragmentId>>;

  /// Returns the fragments, each with its holder, that make `fragment` unnecessary on this node, or none if
  /// the node must keep it.
  Replacements list_replacements(const PlacementView& view, const FragmentId& fragment) const;

  const NodeId node_;
  FragmentDisk& disk_;
  const PlacementTracker& tracker_;
  std::mutex mutex_;  ///< Makes the comparison of the logs atomic with the confirmation or deletion.
};

}  // namespace dfamin::storage
