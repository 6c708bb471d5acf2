#pragma once

#include <atomic>
#include <mutex>

#include "base/periodic_task.h"
#include "storage/storage_node.h"

namespace dfamin::storage {

/// Rebuilds the fragments that are assigned to this node and that it lacks, frees those that have moved
/// away, and scrubs the others, on one throttled thread. No node repairs for another, so repair needs no
/// coordinator and no persistent state.
class Repairer {
 public:
  explicit Repairer(StorageNode& node);
  ~Repairer();

  /// Sets the fields of `status` that describe redundancy and repair. Thread-safe.
  void report_status(StorageStatus& status) const;
  // These are thread-safe too.
  void set_unreadable_jobs(std::set<std::uint64_t> job_ids);
  void set_wide_copy_obstacle(std::string obstacle);
  bool is_job_unreadable(std::uint64_t job_id) const;

 private:
  /// The inputs of a pass. A change of any of them calls for another pass.
  struct Triggers {
    std::uint32_t placement_version = 0;
    std::uint64_t corrupt_count = 0;
    std::uint64_t request_count = 0;
    std::uint64_t recovery_count = 0;

    bool operator==(const Triggers&) const = default;
  };

  enum class SpaceLimit : std::uint8_t { kNone, kDiskReserve, kJobReserve, kMinFreeShare };

  struct PassOutcome {
    std::optional<Triggers> completed_triggers;  ///< Set if the pass has left nothing that it can rebuild.
    std::set<NodeId> silent_peers;               ///< The healthy peers that have not sent their inventory.
    bool awaits_silent_peer = false;             ///< One of them has only just become silent.
    /// The assigned fragments of a segment would not survive a tolerated loss.
    bool has_endangered_segment = false;
  };

  /// Returns StorageStatus::redundancy_obstacle for a working disk. Requires that `mutex_` is held.
  std::string find_obstacle(const PlacementView& view, bool is_repaired, bool has_scrubbed) const;
  Triggers get_triggers(const PlacementView& view) const;
  void publish_outcome(PassOutcome outcome);
  void set_tick_error(std::string error);
  std::chrono::milliseconds get_tick_interval() const { return node_.options.repair_interval / 10; }
  /// Returns the replies by peer; a call that fails has none. Throws AbortedError once the destructor has
  /// started.
  std::map<NodeId, Bytes> call_peers(const std::set<NodeId>& peers, MethodId method,
                                     const std::function<Bytes(NodeId)>& make_request);

  void run_tick();
  void notify_lagging_nodes(const PlacementView& view);
  void run_pass(const PlacementView& view);
  /// Returns PassOutcome::awaits_silent_peer.
  bool update_silence_times(const std::set<NodeId>& silent_peers);
  /// Leaves the number of those that it has not rebuilt or found unrecoverable in `missing_count_`.
  void rebuild_fragments(const PlacementView& view, const std::set<FragmentId>& fragments);
  /// Returns the limit that a rebuild of the fragment at `location` would exceed.
  SpaceLimit find_space_limit(const PlacementView& view, const SegmentRef& segment,
                              const FragmentHolders& location) const;
  void free_moved_fragments(const PlacementView& view);
  void count_unrecoverable_fragments();
  void add_unchecked_peers(const PlacementView& view, const Triggers& triggers);
  /// Leaves PassOutcome::completed_triggers and PassOutcome::awaits_silent_peer unset.
  PassOutcome find_missing_fragments(const PlacementView& view, std::set<FragmentId>& missing_fragments);
  /// Returns false if another attempt may succeed.
  bool rebuild_fragment(const FragmentId& fragment, bool is_urgent);
  void start_scrub_if_due();
  void scrub_until(Clock::time_point deadline);

  StorageNode& node_;
  Session session_;
  std::atomic<std::uint64_t> request_count_ = 0;
  std::atomic<std::uint64_t> missing_count_ = 0;
  std::atomic<std::uint64_t> repaired_count_ = 0;
  std::atomic<SpaceLimit> space_limit_ =
      SpaceLimit::kNone;                           ///< The last pass has left out a fragment for it.
  std::atomic<bool> has_refreshed_index_ = false;  ///< The packs that the process started with are scanned.

  mutable std::mutex mutex_;  ///< Guards this group of members.
  PassOutcome outcome_;     ///< Of the last pass. Only `task_` writes it, and so reads it without the mutex.
  std::string tick_error_;  ///< The exception of the last tick, if any.
  std::map<std::uint64_t, std::uint64_t> unrecoverable_counts_;  ///< By job. Includes interrupted writes.
  std::set<std::uint64_t> unreadable_jobs_;
  std::string wide_copy_obstacle_;

  // Used only by `task_`.
  Clock::time_point next_notification_time_{};
  Clock::time_point next_pass_time_{};
  TransferThrottle throttle_{node_};
  Clock::time_point next_scrub_time_ = Clock::now() + node_.options.scrub_interval;
  Triggers started_triggers_;  ///< Of the last pass.
  /// Peers of any placement version that may know segments of which this node has no fragment.
  std::set<NodeId> unchecked_peers_;
  std::map<NodeId, Clock::time_point> silent_since_;
  FragmentId last_failed_fragment_;
  std::vector<FragmentId> unscrubbed_fragments_;
  std::set<FragmentId> unrecoverable_fragments_;
  PeriodicTask task_;
};

}  // namespace dfamin::storage
