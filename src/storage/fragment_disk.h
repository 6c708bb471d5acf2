#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "storage/fragment_record.h"

namespace dfamin::storage {

/// The fragments on one node: for each segment group, append-only pack files of records, and an index in
/// memory that is rebuilt from the record headers on first use. A process never appends to a pack of an
/// earlier process or after a failed write, so a torn record is always the last of its pack. Thread-safe.
class FragmentDisk {
 public:
  FragmentDisk(std::filesystem::path directory, std::uint64_t reserved_bytes);

  /// Makes well-formed `records` of the group `key` durable with one fsync. Throws if the disk is full,
  /// the group has been deleted, or I/O fails.
  void append_records(const SegmentGroup& key, std::span<const Bytes> records);

  /// Appends the verified bytes of `range` to `output`. Returns false if the fragment is absent or corrupt.
  /// A corrupt fragment is absent from then on.
  bool read_range(const FragmentRange& range, Bytes& output);

  /// Whether `fragment` is absent although its group has not been deleted.
  bool lacks_fragment(const FragmentId& fragment);
  /// The fragments of one segment are adjacent.
  std::vector<FragmentId> list_fragments();

  void retain_groups(const LiveGroups& live_groups);

  std::uint64_t get_used_bytes() const { return used_bytes_; }
  std::uint64_t get_free_bytes() const;
  std::uint64_t get_corrupt_count() const { return corrupt_count_; }

 private:
  struct Group;
  using Groups = std::map<SegmentGroup, std::shared_ptr<Group>>;

  std::filesystem::path get_pack_path(const SegmentGroup& key, std::uint32_t pack_number) const;
  bool is_live(const SegmentGroup& key);
  Groups copy_groups();
  /// Returns the group with its index loaded, or null if it has no packs.
  std::shared_ptr<Group> find_group(const SegmentGroup& key);
  std::shared_ptr<Group> find_or_create_group(const SegmentGroup& key);
  /// Requires that the mutex of `group` is held.
  void load_index(const SegmentGroup& key, Group& group) const;

  const std::filesystem::path directory_;
  const std::uint64_t reserved_bytes_;
  std::atomic<std::uint64_t> used_bytes_ = 0;
  std::atomic<std::uint64_t> corrupt_count_ = 0;

  std::mutex write_mutex_;   ///< Serializes appends and deletions. Locked first.
  std::mutex groups_mutex_;  ///< Guards the members below. Locked last, and never held during I/O.
  LiveGroups live_groups_;
  Groups groups_;
};

}  // namespace dfamin::storage
