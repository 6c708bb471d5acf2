#pragma once

#include <atomic>

#include "base/periodic_task.h"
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

  /// Whether the node has recently served a job.
  bool is_busy() const {
    return Clock::now() - std::max(server.get_last_write_time(), last_read_time.load()) <
           options.repair_interval / 10;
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

/// Limits the rate of one thread's background reads.
class TransferThrottle {
 public:
  explicit TransferThrottle(const StorageNode& node) : node_(node) {}

  /// Waits until the previous transfer has had its time, and accounts for the next. Throws AbortedError.
  void wait_for_transfer(const Session& session, std::uint64_t size, bool is_urgent = false) {
    sleep_until(next_transfer_time_, session.abort_source.get_token());
    session.throw_if_aborted();
    const std::uint64_t rate = node_.is_busy() && !is_urgent ? node_.options.busy_repair_bytes_per_second
                                                             : node_.options.idle_repair_bytes_per_second;
    next_transfer_time_ = Clock::now() + std::chrono::microseconds(size * std::micro::den / rate);
  }

 private:
  const StorageNode& node_;
  Clock::time_point next_transfer_time_{};
};

}  // namespace dfamin::storage
