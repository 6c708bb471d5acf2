// Storage services with real transports and directories in one process.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "storage/placement_log.h"
#include "storage/storage_service.h"
#include "tests/support/test_network.h"

namespace dfamin::storage {

inline constexpr std::uint64_t kTestJobId = 7;

Bytes make_random_bytes(std::size_t size, std::uint64_t seed);

/// Returns `placement` with one more version, which has exactly `nodes`. Node `i` is in zone `i %
/// zone_count`.
PlacementLog change_nodes(const PlacementLog& placement, const std::set<NodeId>& nodes,
                          unsigned zone_count = 1);
std::set<NodeId> make_node_range(NodeId begin, NodeId end);
/// All subsets of `nodes` with `size` elements.
std::vector<std::set<NodeId>> list_subsets(const std::set<NodeId>& nodes, unsigned size);
/// The documented losses, enumerated without any code of the placement. Node `i` is in zone `i % zone_count`.
std::vector<std::set<NodeId>> list_tolerated_losses(const std::set<NodeId>& members, unsigned zone_count);

/// Inverts one byte of a file.
void corrupt_byte(const std::filesystem::path& path, std::uint64_t offset);

class StorageCluster {
 public:
  /// Node `i` is in zone `i % 3`. `options.directory` is ignored, and `options.min_free_disk_share` starts
  /// at 0, so that a test does not depend on how full its machine is.
  explicit StorageCluster(unsigned node_count, StorageOptions options = {.reserved_disk_bytes = 0},
                          unsigned max_added_count = 0);

  NodeId add_node();
  /// Calls to the node fail at once. The membership is not told.
  void stop_node(NodeId node);
  /// Calls to the node get no reply. The membership is not told.
  void pause_node(NodeId node);
  /// Starts a new service on the node's directory, with the current `options`.
  void start_node(NodeId node);
  void set_healthy(NodeId node, bool is_healthy);
  /// Stops the node, and tells the membership.
  void fail_node(NodeId node);
  /// Reports that the node has returned from an outage that no service has seen.
  void renew_registration(NodeId node);
  void remove_node(NodeId node);
  void retire_node(NodeId node);

  StorageService& get_service(NodeId node) { return *services_[node]; }
  std::shared_ptr<JobStore> open_store(NodeId node) { return get_service(node).open_store(kTestJobId); }
  Transport& get_transport(NodeId node) { return network_.get_transport(node); }
  const std::vector<StorageMember>& get_members() const { return members_; }
  std::filesystem::path get_directory(NodeId node) const;
  PlacementLog load_placement() { return PlacementLog(load_value().value); }
  Roster load_roster() { return load_placement().get_roster(); }
  /// Whether every running node reports full redundancy.
  bool is_fully_redundant() const;

  StorageOptions options;
  std::atomic<bool> is_placement_frozen = false;   ///< Makes writes of the placement log fail.
  std::atomic<NodeId> first_placement_writer = 0;  ///< Those of the nodes with lower IDs fail.

 private:
  class NodeRegister;

  PlacementRegister::Snapshot load_value();
  NodeId create_node();
  void publish_members();

  TemporaryDirectory directory_;
  TestNetwork network_;
  std::mutex mutex_;  ///< Guards `snapshot_`.
  PlacementRegister::Snapshot snapshot_;
  std::vector<StorageMember> members_;
  std::vector<std::unique_ptr<PlacementRegister>> registers_;
  std::vector<std::unique_ptr<StorageService>> services_;
};

}  // namespace dfamin::storage
