#pragma once

#include <atomic>

#include "storage/fragment_reader.h"
#include "storage/fragment_server.h"
#include "storage/segment_writer.h"

namespace dfamin::storage {

/// The components of a node's storage service, in order of dependency.
struct StorageNode {
  StorageNode(StorageOptions node_options, Transport& node_transport, PlacementRegister& placement_register)
      : options(std::move(node_options)),
        transport(node_transport),
        tracker(transport.get_node_id(), options, placement_register) {}

  const StorageOptions options;
  Transport& transport;
  FragmentDisk disk{options.directory, options.reserved_disk_bytes};
  PlacementTracker tracker;
  FragmentServer server{transport, disk, tracker};
  FragmentReader reader{options, transport, tracker};
  SegmentWriter writer{options, transport, tracker};
  std::atomic<Clock::time_point> last_read_time{};  ///< Of a job's read, not of repair.
};

}  // namespace dfamin::storage
