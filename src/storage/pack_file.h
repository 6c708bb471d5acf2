// The I/O on one pack: an append-only file of fragment records. Failures throw std::system_error.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <system_error>
#include <vector>

#include "base/file_stamp.h"
#include "storage/fragment_record.h"
#include "storage/read_monitor.h"

namespace dfamin::storage {

/// Whether `error` is a lack of descriptors, memory or disk space, which says nothing about stored bytes.
bool is_resource_shortage(const std::system_error& error);

/// Runs `sync`, which a file system that has become read-only refuses. Its fragments can still be read, and
/// the DiskProbe keeps them from counting as stored.
void sync_unless_read_only(const std::function<void()>& sync);

struct PackContent {
  std::vector<std::pair<FragmentId, std::uint64_t>> record_offsets;
  std::uint64_t hole_bytes = 0;  ///< Of deleted records.
  /// Set if no record has a known version, and some record has this newer one.
  std::uint8_t newer_version = 0;
  /// Set if the pack was not synced or not read completely.
  std::string error;
};

/// Syncs the pack, and lists the records of `group` that have an intact header on the device, also behind
/// damage. With `reads_payloads`, an I/O error in any byte of the pack is reported.
PackContent scan_pack(const ReadMonitor::Read& read, const SegmentGroup& group, bool reads_payloads);

/// The only write path of storage. Creates the pack if `expected.size` is 0, and returns once `records` are
/// durable. A failure removes them again. Throws CorruptDataError if the pack's stamp is not `expected`.
FileStamp append_to_pack(const std::filesystem::path& path, const FileStamp& expected,
                         std::span<const ByteSpan> records);

/// Frees the disk space outside the records of `sizes_by_offset`, which then reads as zeros.
/// Returns the new stamp, or `expected` if another process has changed the pack.
FileStamp punch_holes(const std::filesystem::path& path, const FileStamp& expected,
                      std::map<std::uint64_t, std::uint64_t> sizes_by_offset);

/// Appends `range` to `output` and returns true if its checksums match. A range at offset 0 also requires an
/// intact header.
bool read_from_pack(const std::filesystem::path& path, std::uint64_t record_offset,
                    const FragmentRange& range, Bytes& output);

/// Makes the next reads of the pack go to the device. Leaves any failure to those reads.
void evict_cached_pages(const std::filesystem::path& path);

}  // namespace dfamin::storage
