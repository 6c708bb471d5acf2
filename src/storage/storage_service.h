// Erasure-coded, checksummed, immutable segments on the disks of a cluster. See docs/design/storage.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/segment_store.h"
#include "net/transport.h"

namespace dfamin {

struct StorageMember {
  NodeId node = 0;
  std::string host;
  std::string zone;
  bool is_healthy = true;   ///< A hint: other nodes are tried first. A wrong value costs only time.
  bool is_removed = false;  ///< Its fragments are rebuilt elsewhere. It is still read while it is healthy.
  /// Changes when the node returns, so that an outage between two calls of `set_members` is not missed.
  std::int64_t registration = 0;
  bool is_drained = false;  ///< It is removed, and its fragments count as gone.
  bool is_retired = false;  ///< It is down, and not expected back. New stripes omit it.

  bool is_member() const { return !is_removed && (is_healthy || !is_retired); }
};

/// One durable value that all nodes share. It takes 20 bytes per change of a node's state, and is
/// written only after a membership change. A load may return an earlier value; a swap is linearizable. Both
/// methods may block for a few seconds and may throw.
class PlacementRegister {
 public:
  struct Snapshot {
    std::string value;         ///< Binary. Empty before the first write.
    std::int64_t version = 0;  ///< For example etcd's mod_revision, which is 0 for a missing key.
  };

  virtual ~PlacementRegister() = default;
  virtual Snapshot load_value() = 0;
  /// Writes `value` and returns true if the version is still `expected_version`.
  virtual bool compare_and_swap(std::int64_t expected_version, const std::string& value) = 0;
};

/// Segments that are deleted together.
struct SegmentGroup {
  std::uint64_t job_id = 0;
  Retention retention = Retention::kInput;
  std::uint32_t save_number = 0;  ///< Positive exactly for Retention::kSave.
  bool is_wide = false;           ///< The wide copies of the segments have a group of their own.

  auto operator<=>(const SegmentGroup&) const = default;  // NOLINT(modernize-use-nullptr): false positive.
};

/// Returns SegmentGroup::save_number.
std::uint32_t get_save_number(const SegmentRef& segment);

/// Whether `segment` was written for a client's request, and not by an epoch that a job can repeat.
bool is_uploaded(const SegmentRef& segment);

/// The jobs whose records say that they have ended. Any other job keeps all its groups, so a stale or
/// incomplete list is safe: it deletes less.
struct EndedJobs {
  std::set<std::uint64_t> complete_ids;  ///< These keep their Retention::kResult.
  std::set<std::uint64_t>
      discarded_ids;  ///< These keep nothing: they have failed, or were cancelled or deleted.
  /// These keep their Retention::kInput and kResult, which another history of the cluster may need.
  std::set<std::uint64_t> inherited_ids;
};

/// One consistent snapshot of an unfinished job. A stale snapshot is safe: it deletes less.
struct NamedSegments {
  std::uint64_t job_id = 0;
  std::uint32_t epoch_number = 0;        ///< No epoch with a lower one can commit any more.
  std::uint32_t latest_save_number = 0;  ///< The highest that a committed checkpoint has ever named.
  std::vector<SegmentRef> segments;      ///< All that the committed checkpoint and its fallbacks need.
};

struct StorageOptions {
  std::filesystem::path directory;  ///< Created if missing, and used by nothing else.
  /// Further directories of the node, whose disks are probed too.
  std::vector<std::filesystem::path> probed_directories;
  /// Of the node. The queues of storage take fixed shares of it: see memory_shares.h.
  std::uint64_t memory_limit_bytes = std::uint64_t{8} << 30;
  /// Writes are refused while they would leave less free space. The remainder is for etcd and logs.
  std::uint64_t reserved_disk_bytes = std::uint64_t{1} << 30;
  /// A write or read that makes no progress for this long throws UnavailableError. A disk counts as hung.
  std::chrono::milliseconds operation_timeout{20'000};
  /// The slots of a node that has been unhealthy for this long may move. See slot_reassignment.h.
  std::chrono::milliseconds replacement_delay{20'000};
  /// A node substitutes for a member that is down only while this share of its disk stays free.
  double min_free_disk_share = 0.25;
  /// The time between comparisons of this node's fragments with those of its stripe peers.
  std::chrono::milliseconds repair_interval{30'000};
  std::chrono::milliseconds scrub_interval = std::chrono::hours(24);
  /// Limits on the bytes that repair and scrub read, while the node serves a job and otherwise.
  std::uint64_t busy_repair_bytes_per_second = std::uint64_t{4} << 20;
  std::uint64_t idle_repair_bytes_per_second = std::uint64_t{100} << 20;
};

struct StorageStatus {
  std::uint64_t used_bytes = 0;  ///< Fragments on this node. A segment takes about twice its size in total.
  std::uint64_t free_bytes = 0;  ///< Beyond `reserved_disk_bytes`.
  bool is_disk_full = false;
  std::string disk_error;  ///< Empty unless a disk of the node fails or hangs.
  /// This node has verified that it holds every fragment assigned to it, the assigned fragments of all nodes
  /// survive each tolerated loss, and no job is unreadable.
  bool is_fully_redundant = false;
  std::string redundancy_obstacle;  ///< Why `is_fully_redundant` is false.
  /// The removed members that this node has nothing left to rebuild from, as far as it can reach them.
  std::vector<NodeId> drained_nodes;
  /// Fragments of unreadable jobs that have too few reachable sources to rebuild.
  std::uint64_t unrecoverable_fragment_count = 0;
  std::uint64_t missing_fragment_count = 0;   ///< Known to await repair on this node.
  std::uint64_t repaired_fragment_count = 0;  ///< Since the process started.
  std::uint64_t corrupt_fragment_count = 0;   ///< Detected since the process started.
};

/// From best to worst.
enum class Readability : std::uint8_t {
  kReadable,
  kUnreachable,  ///< It may be readable once the unhealthy nodes return, or their packs can be read.
  kLost,
};

/// What the holders of some segments have answered.
struct SegmentSurvey {
  bool has_lost_segment = false;
  /// A segment would be lost even if every holder that has restarted since the job's creation had its
  /// fragments on an unmounted disk.
  bool has_segment_lost_elsewhere = false;
  std::set<NodeId> restarted_nodes;  ///< Those of them that lack a fragment of a lost segment.
  bool has_unreachable_segment = false;
  /// The readability of a segment depends on a healthy node that has not replied.
  bool has_undetermined_segment = false;
  /// A segment is readable only from its wide copy, until its stripe is restored.
  bool depends_on_wide_copy = false;
  /// The verified fragments on running members let every segment survive each tolerated loss.
  bool is_redundant = true;
  /// The fragments that the readable segments had on removed nodes are rebuilt on running members, and those
  /// segments are as redundant as the placement allows.
  bool is_relocated = true;
  /// The nodes that lack a fragment, or that are down or silent, for the segments that are not in order.
  std::set<NodeId> awaited_nodes;
  /// Completes "the data is ..." if a segment is unreachable because of packs that a running node cannot
  /// read.
  std::string pack_problem;
  /// A segment depends on packs that have been unreadable for three operation timeouts.
  bool has_lasting_pack_problem = false;

  /// Ignores the undetermined segments.
  Readability get_readability() const {
    if (has_lost_segment) return Readability::kLost;
    return has_unreachable_segment ? Readability::kUnreachable : Readability::kReadable;
  }
  SegmentSurvey& operator+=(const SegmentSurvey& other);
};

/// A view of one job's segments. Cheap to open; must not outlive its service.
class JobStore : public SegmentStore {
 public:
  /// Asks the holders which fragments they have, and returns the worst result of `segments`. Throws
  /// UnavailableError if that depends on a healthy node that does not reply.
  virtual Readability probe_segments(std::span<const SegmentRef> segments) = 0;
  /// Like probe_segments, but asks all holders.
  virtual SegmentSurvey survey_segments(std::span<const SegmentRef> segments) = 0;
  /// Makes the pending and future operations of this view throw AbortedError. Does not block.
  virtual void abort_operations() = 0;
  /// Sets the SegmentGroup::save_number of later writes with Retention::kSave.
  virtual void set_save_number(std::uint32_t number) = 0;
  /// The fragment bytes that this view sent to other nodes, and that other nodes sent to it.
  virtual std::uint64_t get_bytes_sent() const = 0;
  virtual std::uint64_t get_bytes_received() const = 0;
};

/// One per node: serves the fragments in `options.directory`, and repairs them in the background.
/// Thread-safe. `transport` and `placement_register` must outlive it.
class StorageService {
 public:
  StorageService(StorageOptions options, Transport& transport, PlacementRegister& placement_register);
  ~StorageService();
  StorageService(const StorageService&) = delete;
  StorageService& operator=(const StorageService&) = delete;

  /// Call at start and after each change, with *every configured* node, also those that have never started.
  /// A node that is no longer listed counts as removed. Does not block.
  void set_members(std::vector<StorageMember> members);

  /// Names the jobs that come from another history of the cluster, each with its encoded list of
  /// FormerPlacement. Call it before their stores are opened. Does not block.
  void set_former_placements(std::map<std::uint64_t, std::string> placements);

  /// `job_id` is never reused. A SegmentRef is valid on every node, in any
  /// store with the same `job_id`. retain_segments can delete only what a store with an `epoch_number` wrote.
  std::shared_ptr<JobStore> open_store(std::uint64_t job_id, std::uint32_t epoch_number = 0);

  /// Deletes this node's fragments of `ended_jobs` in the background, and refuses new ones. Replaces the
  /// previous list. Call it on every node.
  void delete_ended_jobs(EndedJobs ended_jobs);
  /// Returns the jobs of which this node has fragments that are not about to be deleted. Does no I/O.
  std::set<std::uint64_t> list_stored_jobs() const;
  /// Has all healthy nodes delete, in the background, the job's segments of `retentions` that no later
  /// checkpoint can name. Returns the cost of the messages in bytes.
  std::uint64_t retain_segments(NamedSegments named, std::span<const Retention> retentions);

  /// Repair leaves this much free for the accepted jobs, instead of taking over fragments or adding parity.
  void set_job_reserve(std::uint64_t bytes);

  /// Names the jobs that existed before this node's restart; none at its first start. Until this call, all
  /// jobs count as older. See SegmentSurvey::has_segment_lost_elsewhere.
  void set_jobs_before_restart(std::set<std::uint64_t> job_ids);

  /// Names the jobs that need a segment which is not readable. Storage cannot find them itself: the remains
  /// of an interrupted write look like a lost segment, and a segment may have no fragment left.
  void set_unreadable_jobs(std::set<std::uint64_t> job_ids);

  /// Whether the cluster has ever had so many nodes that it writes wide copies.
  bool may_have_wide_copies() const;
  /// A non-empty `obstacle` becomes StorageStatus::redundancy_obstacle, unless there is another one.
  void set_wide_copy_obstacle(std::string obstacle);

  /// Makes `node` compare its fragments with those of all its peers again. Does not block.
  void request_repair(NodeId node);

  StorageStatus get_status() const;
  /// StorageStatus::disk_error. Does no I/O.
  std::string get_disk_error() const;
  /// See DiskProbe::is_stalled. Does no I/O.
  bool is_disk_stalled() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dfamin
