#pragma once

#include <memory>

#include "storage/live_segments.h"
#include "storage/pack_group.h"

namespace dfamin::storage {

/// The fragments on one node: a directory with the packs of each segment group. A fault of a pack costs only
/// its fragments. Methods that read throw only for a lack of descriptors or memory. Thread-safe.
///
/// All fragments in the stripe of a segment with `data_count` 1 have the same payload, so any stored one
/// stands for the others in read_range, probe_fragment and lacks_fragment.
class FragmentDisk {
 public:
  FragmentDisk(std::filesystem::path directory, std::uint64_t reserved_bytes);

  /// Makes well-formed `records` of the group `key` durable with one fsync. Throws if the disk is full,
  /// the group has been deleted, or I/O fails. Skips the records of discarded segments, and of fragments that
  /// are stored intact: a repair can precede a write, and a write can be resent.
  void append_records(const SegmentGroup& key, std::span<const Bytes> records);

  /// Appends the verified bytes of `range` to `output`. Returns false if the fragment is absent, unreadable
  /// or corrupt. A corrupt fragment is absent from then on, and the others of its pack are unverified.
  bool read_range(const FragmentRange& range, Bytes& output);

  /// Also compares the fragment's pack with its file.
  FragmentPresence probe_fragment(const FragmentId& fragment);
  /// Whether `fragment` is absent or in an unreadable pack, although it has not been deleted.
  bool lacks_fragment(const FragmentId& fragment);
  /// The fragments of one segment are adjacent. Lists either those of stripes or those of wide copies.
  std::vector<FragmentId> list_fragments(bool is_wide = false);
  /// Returns one fragment for each code in which this disk has a wide copy of `segment`.
  std::vector<FragmentId> list_wide_fragments(const FragmentId& segment);
  /// Returns the jobs that have a live group.
  std::set<std::uint64_t> list_jobs() const;

  /// A record that this process has not written, or whose pack has changed, is unverified until it has been
  /// read as a whole.
  std::optional<FragmentId> find_unverified_fragment();
  bool has_unverified_fragments() const { return counters_.unverified_count > 0; }
  /// Makes the next reads of all packs go to the device.
  void evict_packs();

  /// Brings the index up to date with the directory, and repeats the deletions that have failed.
  void refresh_index();
  /// Why the directory could not be listed at the last attempt, or an empty string.
  std::string get_directory_error() const;

  void delete_ended_jobs(const EndedJobs& ended_jobs);
  /// Replaces the earlier value of the same group. Ignores a job that is known to have ended. Does no I/O.
  void set_live_segments(LiveSegments live_segments);
  /// Deletes the garbage of each set_live_segments since the previous call.
  void delete_garbage();
  /// Frees the space of `fragments`, which may be stored again.
  void delete_fragments(std::span<const FragmentId> fragments);
  /// Deletes all fragments of the segments that `segments` name with index 0, and stores none of them again
  /// while this process runs.
  void discard_segments(std::span<const FragmentId> segments);
  bool is_live(const SegmentGroup& key) const;

  const ReadMonitor& get_read_monitor() const { return read_monitor_; }
  std::uint64_t get_used_bytes() const { return counters_.used_bytes; }
  /// 0 if the file system has no free inode.
  std::uint64_t get_free_bytes() const { return measure_space().free_bytes; }
  /// See StorageService::set_job_reserve.
  void set_job_reserve(std::uint64_t bytes) { job_reserve_bytes_ = bytes; }
  /// Whether `size` further bytes leave the job reserve free.
  bool keeps_job_reserve(std::uint64_t size) const;
  /// The free bytes that copies may take. They leave the job reserve, and room for new jobs.
  std::uint64_t get_spare_bytes() const;
  /// Whether `size` further bytes leave `share` of the disk free.
  bool keeps_free_share(std::uint64_t size, double share) const;
  /// The fragments that were found corrupt, missing or unreadable.
  std::uint64_t get_corrupt_count() const { return counters_.corrupt_count; }

 private:
  using Groups = std::map<SegmentGroup, std::shared_ptr<PackGroup>>;
  using LiveSegmentsByGroup = std::map<SegmentGroup, std::shared_ptr<const LiveSegments>>;

  /// Both values are without `reserved_bytes_`.
  struct Space {
    std::uint64_t free_bytes = 0;
    std::uint64_t capacity_bytes = 0;
  };

  Space measure_space() const;

  // These require that `maintenance_mutex_` is held.
  void list_directory();
  void delete_dead_groups();
  void delete_from_group(const SegmentGroup& key, std::span<const FragmentId> fragments);

  bool is_garbage(const FragmentId& fragment) const;
  bool is_discarded(const FragmentId& fragment) const;
  Groups copy_groups() const;
  /// Returns null if the group has no packs.
  std::shared_ptr<PackGroup> find_group(const SegmentGroup& key) const;
  std::shared_ptr<PackGroup> find_or_create_group(const SegmentGroup& key);

  const std::filesystem::path directory_;
  const std::uint64_t reserved_bytes_;
  std::atomic<std::uint64_t> job_reserve_bytes_ = 0;
  DiskCounters counters_;
  ReadMonitor read_monitor_;

  std::mutex write_mutex_;        ///< Serializes appends, and is held to change `ended_jobs_`.
  std::mutex maintenance_mutex_;  ///< Serializes listings and deletions, and guards the next member.
  FileStamp directory_stamp_;     ///< As of the last listing.

  mutable std::mutex groups_mutex_;  ///< Guards the members below. Locked last, and never held during I/O.
  EndedJobs ended_jobs_;
  LiveSegmentsByGroup live_segments_;
  LiveSegmentsByGroup unswept_live_segments_;  ///< Those that delete_garbage has yet to apply.
  std::set<FragmentId> discarded_segments_;
  Groups groups_;
  std::string directory_error_;
};

}  // namespace dfamin::storage
