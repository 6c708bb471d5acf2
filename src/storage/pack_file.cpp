#include "storage/pack_file.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

namespace dfamin::storage {
namespace {

namespace fs = std::filesystem;

/// Each failed read of a bad sector can take seconds.
constexpr unsigned kMaxScanErrorCount = 32;
constexpr std::size_t kPayloadChunkSize = 256 << 10;

class PackScanner {
 public:
  PackScanner(const ReadMonitor::Read& read, const SegmentGroup& group)
      : read_(read), file_(read.get_path(), O_RDONLY), group_(group) {}

  PackContent scan_records(bool reads_payloads) {
    // An earlier process may have died before its sync. After a failed one, Linux keeps the unwritten pages
    // as clean, and the next sync succeeds.
    record_errors([&] { sync_unless_read_only([&] { file_.sync_to_disk(); }); });
    evict_pages(file_);
    for (std::uint64_t offset = 0; offset < size_ && error_count_ < kMaxScanErrorCount;) {
      offset = skip_hole(offset);
      const std::uint64_t begin = std::exchange(offset, (offset / kBlockSize + 1) * kBlockSize);
      record_errors([&] { offset = find_record(begin, offset); });
    }
    if (reads_payloads) record_errors([&] { read_all_bytes(); });
    if (!content_.record_offsets.empty()) content_.newer_version = 0;
    return std::move(content_);
  }

 private:
  void record_errors(const auto& operation) try { operation(); } catch (const std::system_error& error) {
    content_.error = error.what();
    ++error_count_;
  }

  std::uint64_t skip_hole(std::uint64_t offset) {
    const off_t data_offset = lseek(file_.get_descriptor(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0 && errno != ENXIO) return offset;
    const std::uint64_t end = data_offset < 0 ? size_ : std::min<std::uint64_t>(data_offset, size_);
    content_.hole_bytes += end - offset;
    return end;
  }

  /// Lists the first record that starts from `begin` to `end`, and returns its end, or else `end`.
  std::uint64_t find_record(std::uint64_t begin, std::uint64_t end) {
    Bytes bytes(end - begin + kRecordHeaderSize - 1);
    bytes.resize(read_bytes(begin, bytes));
    for (std::size_t index = 0; index + kRecordHeaderSize <= bytes.size(); ++index) {
      const ByteSpan header = ByteSpan(bytes).subspan(index);
      content_.newer_version = std::max(content_.newer_version, parse_newer_version(header));
      const std::optional<FragmentId> fragment = parse_record_header(header);
      const std::uint64_t offset = begin + index;
      if (fragment && fragment->get_group() == group_ && get_record_size(*fragment) <= size_ - offset) {
        content_.record_offsets.emplace_back(*fragment, offset);
        return offset + get_record_size(*fragment);
      }
    }
    return end;
  }

  void read_all_bytes() const {
    Bytes chunk(kPayloadChunkSize);
    for (std::uint64_t offset = 0; offset < size_; offset += chunk.size()) read_bytes(offset, chunk);
  }

  std::size_t read_bytes(std::uint64_t offset, Bytes& bytes) const {
    read_.record_progress();
    return file_.read_at(offset, bytes);
  }

  const ReadMonitor::Read& read_;
  const File file_;
  const SegmentGroup group_;
  const std::uint64_t size_ = file_.get_size();
  PackContent content_;
  unsigned error_count_ = 0;
};

}  // namespace

bool is_resource_shortage(const std::system_error& error) {
  return std::ranges::count(std::array{EMFILE, ENFILE, ENOMEM, ENOSPC, EDQUOT}, error.code().value()) > 0;
}

void sync_unless_read_only(const std::function<void()>& sync) try {
  sync();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::read_only_file_system) throw;
}

PackContent scan_pack(const ReadMonitor::Read& read, const SegmentGroup& group, bool reads_payloads) {
  return PackScanner(read, group).scan_records(reads_payloads);
}

FileStamp append_to_pack(const fs::path& path, const FileStamp& expected, std::span<const ByteSpan> records) {
  const bool is_new = expected.size == 0;
  // With O_APPEND, a concurrent truncation leaves a short file instead of a hole.
  const File file(path, O_WRONLY | O_APPEND | (is_new ? O_CREAT | O_EXCL : 0), kPrivateFileMode);
  if (!is_new && read_descriptor_stamp(file) != expected)
    throw CorruptDataError(fmt::format("{} has changed since its last write", path.string()));
  try {
    std::uint64_t offset = expected.size;
    for (const ByteSpan record : records) {
      file.write_at(offset, record);
      offset += record.size();
    }
    // Before the sync, so that a change during it is found later.
    const FileStamp stamp = read_descriptor_stamp(file);
    if (stamp.size != offset)
      throw CorruptDataError(fmt::format("{} has {} bytes, expected {}", path.string(), stamp.size, offset));
    file.sync_to_disk();
    if (is_new) sync_directory(path.parent_path());
    return stamp;
  } catch (const std::system_error&) {
    if ((is_new ? unlink(path.c_str())
                : ftruncate(file.get_descriptor(), static_cast<off_t>(expected.size))) != 0)
      spdlog::warn("cannot remove the unsynced records of {}", path.string());
    throw;
  }
}

FileStamp punch_holes(const fs::path& path, const FileStamp& expected,
                      std::map<std::uint64_t, std::uint64_t> sizes_by_offset) {
  const File file(path, O_WRONLY);
  if (read_descriptor_stamp(file) != expected) return expected;
  sizes_by_offset.emplace(expected.size, 0);
  for (std::uint64_t record_end = 0; const auto& [end, size] : sizes_by_offset) {
    const std::uint64_t begin = std::exchange(record_end, end + size);
    if (begin < end &&
        fallocate(file.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(begin), static_cast<off_t>(end - begin)) != 0 &&
        errno != EOPNOTSUPP)
      throw_file_error("punch a hole in", path);
  }
  const FileStamp stamp = read_descriptor_stamp(file);
  return stamp.size == expected.size ? stamp : expected;
}

bool read_from_pack(const fs::path& path, std::uint64_t record_offset, const FragmentRange& range,
                    Bytes& output) {
  const File pack(path, O_RDONLY);
  const auto read_fully = [&](std::uint64_t offset, std::span<std::byte> bytes) {
    return pack.read_at(record_offset + offset, bytes) == bytes.size();
  };
  std::array<std::byte, kRecordHeaderSize> header{};
  if (range.offset == 0 && !(read_fully(0, header) && parse_record_header(header) == range.fragment))
    return false;

  const std::uint64_t first_block = range.offset / kBlockSize;
  const std::uint64_t end_block = count_blocks(range.offset + range.size);
  const std::uint64_t block_offset = first_block * kBlockSize;
  Bytes checksums((end_block - first_block) * kChecksumSize);
  Bytes blocks(std::min(end_block * kBlockSize, get_fragment_size(range.fragment)) - block_offset);
  const bool is_intact = read_fully(kRecordHeaderSize + first_block * kChecksumSize, checksums) &&
                         read_fully(get_payload_offset(range.fragment) + block_offset, blocks) &&
                         verify_blocks(range.fragment, first_block, blocks, checksums);
  if (is_intact) output.append(ByteSpan(blocks).subspan(range.offset - block_offset, range.size));
  return is_intact;
}

void evict_cached_pages(const fs::path& path) try {
  evict_pages(File(path, O_RDONLY));
} catch (const std::system_error& error) {
  spdlog::debug("cached pages remain: {}", error.what());
}

}  // namespace dfamin::storage
