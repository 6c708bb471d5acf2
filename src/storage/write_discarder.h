#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/periodic_task.h"
#include "storage/storage_node.h"

namespace dfamin::storage {

/// Has the holders delete the segments of SegmentWriter::take_abandoned_segments. It repeats that for holders
/// that are down, until they answer or the job ends.
class WriteDiscarder {
 public:
  explicit WriteDiscarder(StorageNode& node);

 private:
  void run_tick();
  /// Returns the segments to send to each holder, and forgets those that no holder has any more.
  std::map<NodeId, std::vector<FragmentId>> plan_calls();

  StorageNode& node_;
  std::mutex mutex_;  ///< Guards the next two members.
  /// For each segment, the holders that have deleted it.
  std::map<FragmentId, std::set<NodeId>> finished_holders_;
  std::set<NodeId> called_holders_;  ///< Those with a pending call.
  CallScope calls_;
  PeriodicTask task_;
};

}  // namespace dfamin::storage
