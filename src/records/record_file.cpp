#include "records/record_file.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>
#include <xxhash.h>

#include <functional>

#include "base/format_version.h"
#include "records/record_encoding.h"

namespace dfamin {
namespace {

constexpr FormatVersion kFormat{"record file", 1};
constexpr std::uint32_t kMagic = 0x43455244;  // "DREC"
constexpr std::uint64_t kMinGrowthBytes = std::uint64_t{1} << 20;
constexpr std::uint64_t kReservedBytes = std::uint64_t{2} << 20;

/// Every version starts with this. It is overwritten in place, within one sector.
struct FileHeader {
  std::uint32_t magic = kMagic;
  std::uint32_t version = kFormat.current;
  /// An invalid frame before this offset is damage, and a later one an interrupted write. It is written after
  /// each sync, and is durable by the next one.
  std::uint64_t synced_size = 0;
  std::uint64_t checksum = 0;

  std::uint64_t compute_checksum() const { return XXH3_64bits(this, offsetof(FileHeader, checksum)); }
};

/// The payload is a StoreState followed by changes. The checksum continues that of the previous frame, so
/// that the remains of an interrupted write are never valid.
struct FrameHeader {
  std::uint64_t payload_size = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_frame_checksum(ByteSpan payload, std::uint64_t previous_checksum) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), previous_checksum);
}

Bytes encode_header(std::uint64_t synced_size) {
  FileHeader header{.synced_size = synced_size};
  header.checksum = header.compute_checksum();
  return Bytes(std::as_bytes(std::span(&header, 1)));
}

/// Advances `checksum`.
Bytes encode_frame(const StoreState& state, std::span<const RecordChange> changes, std::uint64_t& checksum) {
  ByteWriter writer;
  writer.write_value(FrameHeader{});
  write_store_state(writer, state);
  for (const RecordChange& change : changes) write_record_change(writer, change);
  Bytes frame = writer.take_bytes();
  const ByteSpan payload = ByteSpan(frame).subspan(sizeof(FrameHeader));
  checksum = compute_frame_checksum(payload, checksum);
  const FrameHeader header{payload.size(), checksum};
  std::memcpy(frame.data(), &header, sizeof header);
  return frame;
}

/// Throws CorruptDataError if the file ends first.
Bytes read_exactly(const File& file, std::uint64_t offset, std::uint64_t size) {
  if (size > file.get_size()) throw CorruptDataError("the file is truncated");
  Bytes bytes(size);
  if (file.read_at(offset, bytes) < size) throw CorruptDataError("the file is truncated");
  return bytes;
}

template <typename Header>
Header read_header(const File& file, std::uint64_t offset) {
  return ByteReader(read_exactly(file, offset, sizeof(Header))).read_value<Header>();
}

/// Leaves `content` unchanged if it throws CorruptDataError.
void apply_frame(ByteSpan payload, StoreContent& content) {
  ByteReader reader(payload);
  const StoreState state = read_store_state(reader);
  RecordChanges changes;
  while (!reader.get_remaining().empty()) changes.push_back(read_record_change(reader));
  content.state = state;
  for (const RecordChange& change : changes) content.records.apply_change(change);
}

/// The valid frames at the start of a file.
struct FrameScan {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;              ///< Of the last one.
  std::uint64_t synced_size = UINT64_MAX;  ///< That of the FileHeader.
  std::string error;                       ///< Why no further frame is valid.

  bool is_complete() const { return size >= synced_size; }
};

/// Passes each payload to `visit`. Throws UnsupportedVersionError.
FrameScan scan_frames(const File& file, const std::function<void(ByteSpan)>& visit) {
  FrameScan scan;
  evict_pages(file);
  try {
    const auto header = read_header<FileHeader>(file, 0);
    if (header.magic != kMagic || header.checksum != header.compute_checksum())
      throw CorruptDataError("the header has a wrong checksum");
    kFormat.require_readable(header.version);
    scan.synced_size = header.synced_size;
    for (scan.size = sizeof header; scan.size < std::max(scan.synced_size, file.get_size());) {
      const auto frame = read_header<FrameHeader>(file, scan.size);
      const Bytes payload = read_exactly(file, scan.size + sizeof frame, frame.payload_size);
      if (compute_frame_checksum(payload, scan.checksum) != frame.checksum)
        throw CorruptDataError("a frame has a wrong checksum");
      visit(payload);
      scan.checksum = frame.checksum;
      scan.size += sizeof frame + payload.size();
    }
  } catch (const UnsupportedVersionError&) {
    throw;
  } catch (const std::runtime_error& error) {
    scan.error = error.what();
  }
  return scan;
}

/// Throws std::runtime_error if a synced frame is invalid.
FrameScan verify_frames(const File& file) {
  file.sync_to_disk();  // A dirty page cannot be evicted.
  FrameScan scan = scan_frames(file, [](ByteSpan) {});
  if (!scan.is_complete()) throw CorruptDataError(scan.error);
  return scan;
}

}  // namespace

StoreContent RecordFile::load_content() {
  StoreContent content;
  if (!std::filesystem::exists(path_)) return content;
  const FrameScan scan =
      scan_frames(File(path_, O_RDONLY), [&](ByteSpan payload) { apply_frame(payload, content); });
  if (!scan.is_complete()) {
    spdlog::error("event=records_damaged path={} offset={}: {}; the other members restore the records",
                  path_.string(), scan.size, scan.error);
    content.state.is_complete = false;
    return content;
  }
  size_ = scan.size;
  checksum_ = scan.checksum;
  // The size after the last rewrite is unknown, and restarts must not postpone the next one for ever.
  rewrite_size_ = kMinGrowthBytes;
  try {
    sync_loaded_file(scan.synced_size);
  } catch (const std::runtime_error& error) {
    abandon_file(error.what());
  }
  return content;
}

/// The previous process may have ended before a sync, or after a failed one. The frames from `synced_size` on
/// are written again in place, which also works on a full disk.
void RecordFile::sync_loaded_file(std::uint64_t synced_size) {
  file_.emplace(path_, O_RDWR);
  file_->write_at(synced_size, read_exactly(*file_, synced_size, size_ - synced_size));
  file_->sync_to_disk();
  sync_directory(path_.parent_path());
  if (synced_size < size_) file_->write_at(0, encode_header(size_));
  stamp_ = read_descriptor_stamp(*file_);
}

bool RecordFile::is_damaged() {
  try {
    if (file_ && (has_scrub_failed_.exchange(false) || read_file_stamp(path_) != stamp_)) verify_file();
  } catch (const std::runtime_error& error) {
    abandon_file(error.what());
  }
  return is_damaged_;
}

void RecordFile::scrub_file() try {
  verify_frames(File(path_, O_RDONLY));
} catch (const std::runtime_error&) {
  // A concurrent write of the header also gets here, so is_damaged decides.
  has_scrub_failed_ = true;
}

/// Throws std::runtime_error unless `path_` has all saved frames.
void RecordFile::verify_file() {
  const FileStamp stamp = read_file_stamp(path_);
  if (!stamp.is_same_file(stamp_)) throw CorruptDataError("another file has replaced it");
  const FrameScan scan = verify_frames(*file_);
  if (scan.size != size_ || scan.checksum != checksum_) throw CorruptDataError("it has other frames");
  stamp_ = stamp;
}

void RecordFile::abandon_file(std::string_view cause) {
  spdlog::error("event=records_damaged path={}: {}; this node writes it again", path_.string(), cause);
  file_.reset();
  is_damaged_ = true;
}

void RecordFile::save_content(const StoreContent& content, const RecordChanges& changes) {
  if (!file_ || size_ >= rewrite_size_) {
    try {
      return rewrite_content(content);
    } catch (const std::system_error& error) {
      if (!file_) throw;
      spdlog::warn("cannot compact the records: {}", error.what());
      rewrite_size_ = size_ + kMinGrowthBytes;
    }
  }
  std::uint64_t checksum = checksum_;
  const Bytes frame = encode_frame(content.state, changes, checksum);
  try {
    file_->write_at(size_, frame);
  } catch (const std::system_error&) {
    stamp_ = read_descriptor_stamp(*file_);  // The failed write is no damage.
    return rewrite_content(content);         // On a full disk, that drops the superseded changes.
  }
  try {
    file_->sync_to_disk();
    file_->write_at(0, encode_header(size_ + frame.size()));
  } catch (const std::system_error& error) {
    abandon_file(error.what());
    throw;
  }
  size_ += frame.size();
  checksum_ = checksum;
  reserve_space();
  stamp_ = read_descriptor_stamp(*file_);
}

void RecordFile::rewrite_content(const StoreContent& content) {
  if (std::filesystem::create_directory(path_.parent_path())) sync_directory(path_.parent_path() / "..");
  std::filesystem::remove(reserve_path_);
  reserved_size_ = 0;
  absl::Cleanup restore_reserve = [this] { reserve_space(); };
  AtomicFile output(path_, kPrivateFileMode);
  std::uint64_t size = sizeof(FileHeader);
  std::uint64_t checksum = 0;
  const auto append_frame = [&](const RecordChange& change) {
    const Bytes frame = encode_frame(content.state, {&change, 1}, checksum);
    output.write_at(std::exchange(size, size + frame.size()), frame);
  };
  append_frame(content.records.get_members());
  append_frame(content.records.get_placement());
  append_frame(ClusterChange{content.records.get_cluster_record()});
  for (const auto& [job_id, job] : content.records.get_jobs()) append_frame(JobChange{job});
  output.write_at(0, encode_header(size));
  output.sync_to_disk();
  file_.reset();  // After a failure below, it is unknown which file has the name.
  output.commit_file();
  file_.emplace(path_, O_RDWR);
  size_ = size;
  checksum_ = checksum;
  rewrite_size_ = 2 * size + kMinGrowthBytes;
  std::move(restore_reserve).Invoke();
  stamp_ = read_descriptor_stamp(*file_);
  is_damaged_ = false;
}

/// A full disk is freed by deleting jobs, which needs room for their tombstones. Other changes can use that
/// up, so there is also room for a rewrite, which frees it again.
void RecordFile::reserve_space() {
  if (size_ + kReservedBytes / 2 < reserved_size_) return;
  const auto allocate_blocks = [](const File& file, std::uint64_t size) {
    return fallocate(file.get_descriptor(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size)) == 0;
  };
  try {
    allocate_blocks(File(reserve_path_, O_WRONLY | O_CREAT, kPrivateFileMode), size_ + kReservedBytes);
  } catch (const std::system_error& error) {
    spdlog::debug("no space is reserved for a rewrite of the records: {}", error.what());
  }
  if (file_ && allocate_blocks(*file_, size_ + kReservedBytes)) reserved_size_ = size_ + kReservedBytes;
}

}  // namespace dfamin
