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
        tracker(transport, options, placement_register) {}

  std::vector<std::filesystem::path> list_directories() const {
    std::vector<std::filesystem::path> directories = options.probed_directories;
    directories.push_back(options.directory);
    return directories;
  }

  const StorageOptions options;
  Transport& transport;
  FragmentDisk disk{options.directory, options.reserved_disk_bytes};
  DiskProbe disk_probe{list_directories(), disk.get_read_monitor(), options.operation_timeout};
  PlacementTracker tracker;
  FragmentHandover handover{transport.get_node_id(), disk, tracker};
  FragmentServer server{options, transport, disk, disk_probe, tracker, handover};
  FragmentReader reader{options, transport, tracker};
  SegmentWriter writer{options, transport, tracker};
  std::atomic<Clock::time_point> last_read_time{};  ///< Of a job's read, not of repair.
};

}  // namespace dfamin::storage
