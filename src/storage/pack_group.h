#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "storage/pack_file.h"

namespace dfamin::storage {

/// What a holder knows of a fragment, from worst to best.
enum class Presence : std::uint8_t {
  kAbsent,
  kInNewerPack,       ///< It may be in a pack of a newer format.
  kInUnreadablePack,  ///< It may be in a pack that fails with an I/O error.
  kUnverified,        ///< It is stored, and awaits the check of its checksums.
  kStored,
};

struct FragmentPresence {
  Presence presence = Presence::kAbsent;
  std::uint8_t newer_version = 0;       ///< Of kInNewerPack.
  std::uint8_t unreadable_seconds = 0;  ///< Of a pack of kInUnreadablePack, up to the maximum of the type.
  /// The holder has restarted since the job's creation, so it may have the fragment on an unmounted disk.
  bool has_restarted = false;
};

/// Sums over the groups of a disk.
struct DiskCounters {
  std::atomic<std::uint64_t> used_bytes = 0;
  std::atomic<std::uint64_t> corrupt_count = 0;
  std::atomic<std::uint64_t> unverified_count = 0;
};

/// The packs of one segment group, and an index of their records that follows the files. A pack is scanned on
/// first use, and again if its stamp changes. Only a pack that this process has created and found no fault in
/// is appended to. Thread-safe, but a call of append_records must overlap no other, and no deletion.
class PackGroup {
 public:
  PackGroup(std::filesystem::path directory, const SegmentGroup& key, DiskCounters& counters,
            ReadMonitor& read_monitor)
      : directory_(std::move(directory)), key_(key), counters_(counters), read_monitor_(read_monitor) {}

  /// Returns the group and the number of a pack's file name.
  static std::optional<std::pair<SegmentGroup, std::uint32_t>> parse_pack_name(const std::string& name);

  /// Registers a file that is in the directory, unless it is known. Does no I/O.
  void add_pack(std::uint32_t number, std::uint64_t size);
  /// Compares every pack with its file, and retries the unreadable ones.
  void refresh_packs();
  /// Keeps packs of a newer format, and those that cannot be removed. Returns whether none remains.
  bool delete_packs();
  /// Frees the space of `fragments`, unless their pack is unreadable. Returns whether no pack remains.
  bool delete_fragments(std::span<const FragmentId> fragments);

  /// Reads `fragment` as a whole, and returns whether a readable pack has it intact under its own index.
  bool verify_fragment(const FragmentId& fragment);

  std::vector<FragmentId> list_segment_fragments(const SegmentRef& segment);

  // See FragmentDisk.
  void append_records(std::span<const ByteSpan> records);
  bool read_range(FragmentRange range, Bytes& output);
  FragmentPresence probe_fragment(FragmentId fragment);
  bool has_fragment(const FragmentId& fragment);
  std::vector<FragmentId> list_fragments();
  std::optional<FragmentId> find_unverified_fragment();
  void evict_packs();

 private:
  struct Pack {
    FileStamp stamp;
    std::uint64_t used_bytes = 0;  ///< Its size without the deleted records.
    bool is_appendable = false;
    bool is_being_written = false;
    std::uint8_t newer_version = 0;  ///< See PackContent.
    /// Set after an I/O error. The records are still served if possible, but do not count as stored.
    std::optional<Clock::time_point> failure_time;
    Clock::time_point retry_time{};
  };
  struct Location {
    std::uint32_t pack_number = 0;
    std::uint64_t offset = 0;

    bool operator==(const Location&) const = default;
  };

  std::filesystem::path get_pack_path(std::uint32_t number) const;
  /// Locks `mutex_`, and scans the added packs.
  std::unique_lock<std::mutex> lock_index();

  // These require that `mutex_` is held. They throw only for a shortage of resources.
  /// Returns `fragment`, or else a fragment with the same payload, if it is in a readable pack.
  std::optional<FragmentId> find_readable_copy(const FragmentId& fragment) const;
  void refresh_pack(std::uint32_t number);
  /// Makes `content` the only records of the pack in the index.
  void replace_records(std::uint32_t number, const PackContent& content);
  void handle_pack_error(std::uint32_t number, const std::system_error& error);
  void mark_unreadable(std::uint32_t number, const std::string& error);
  void drop_corrupt_record(const FragmentId& fragment, Location location);
  std::vector<FragmentId> list_pack_fragments(std::uint32_t number) const;
  void free_unindexed_bytes(std::uint32_t number);
  void set_stamp(Pack& pack, const FileStamp& stamp, std::uint64_t hole_bytes = 0);
  void erase_pack(std::uint32_t number);

  const std::filesystem::path directory_;
  const SegmentGroup key_;
  DiskCounters& counters_;
  ReadMonitor& read_monitor_;

  std::mutex mutex_;  ///< Guards the members below.
  std::map<std::uint32_t, Pack> packs_;
  std::set<std::uint32_t> unscanned_packs_;
  std::uint32_t next_pack_number_ = 0;
  std::map<FragmentId, Location> index_;
  std::set<FragmentId> unverified_fragments_;  ///< A subset of the index.
};

}  // namespace dfamin::storage
