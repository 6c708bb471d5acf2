#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "storage/placement_log.h"
#include "storage/protocol.h"
#include "storage/storage_service.h"

namespace dfamin::storage {

/// What a node knows of the cluster at one time.
struct PlacementView {
  std::shared_ptr<const PlacementLog> placement = std::make_shared<PlacementLog>();
  boost::unordered_flat_set<NodeId> healthy_nodes;
  std::vector<NodeId> removed_nodes;
  boost::unordered_flat_set<NodeId> drained_nodes;    ///< They are removed, and never count as healthy.
  std::size_t cluster_size = 0;                       ///< See StorageMember::is_member.
  std::uint64_t recovery_count = 0;                   ///< How often a node has become healthy again.
  std::map<NodeId, std::uint64_t> latest_recoveries;  ///< The `recovery_count` after each node's latest one.
  bool is_settled = false;                            ///< `placement` agrees with the membership.
  /// The stripes of `placement` are as wide as the healthy members allow. Right after nodes join they are
  /// not, and a write would tolerate fewer failures than the cluster promises.
  bool is_writable = false;
};

/// Keeps a node's copy of the placement log current, on its own thread. The healthy node with the lowest ID
/// also appends the membership changes, and the next ones do if it fails to. Thread-safe; no method blocks.
class PlacementTracker {
 public:
  PlacementTracker(Transport& transport, const StorageOptions& options,
                   PlacementRegister& placement_register);

  void set_members(std::vector<StorageMember> members);
  /// The next view has these job logs.
  void set_former_placements(FormerPlacementsByJob placements);
  std::shared_ptr<const PlacementView> get_view() const;
  /// Reloads the log soon. For a caller that has seen a newer version.
  void request_reload();

 private:
  void run_loop(std::stop_token stop_token);
  void synchronize_log();
  /// Asks the healthy nodes for their space if a change with `events`, or the lack of one, depends on it.
  void probe_space(const PlacementView& view, std::vector<PlacementEvent>& events);
  // These require that `mutex_` is held.
  std::shared_ptr<const PlacementLog> parse_log(const std::string& encoded) const;
  void publish_view(std::shared_ptr<const PlacementLog> placement);
  std::vector<PlacementEvent> list_due_events(const PlacementLog& placement) const;
  /// How long a change must have been due before this node writes it.
  Clock::duration get_takeover_delay() const;

  Transport& transport_;
  const StorageOptions& options_;
  PlacementRegister& register_;
  // Only `thread_` uses these.
  Clock::time_point next_change_time_{};
  Clock::time_point next_space_probe_time_{};
  Clock::time_point due_time_ = Clock::time_point::max();  ///< Since when the same log has lacked events.

  mutable std::mutex mutex_;  ///< Guards the members below.
  std::condition_variable_any reload_requested_;
  bool is_reload_requested_ = true;
  std::vector<StorageMember> members_;
  FormerPlacementsByJob former_placements_;
  std::string encoded_log_;  ///< Of `view_`.
  std::uint64_t recovery_count_ = 0;
  std::map<NodeId, std::uint64_t> latest_recoveries_;
  std::map<NodeId, std::int64_t> registrations_;
  std::map<NodeId, Clock::time_point> unhealthy_since_;
  std::shared_ptr<const PlacementView> view_ = std::make_shared<PlacementView>();
  std::jthread thread_;
};

}  // namespace dfamin::storage
