#include "base/scratch_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/pinned_directory.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPageBytes = ScratchRecord::kPageBytes;
/// Bounds the unwritten pages of a file, behind which the syncs of etcd and of fragments would wait.
constexpr std::uint64_t kWritebackBytes = 32 << 20;

std::size_t count_pages(std::size_t size) { return (size + kPageBytes - 1) / kPageBytes; }

std::uint64_t compute_checksum(ByteSpan bytes, std::size_t page) {
  return XXH3_64bits(&bytes[page * kPageBytes], std::min(kPageBytes, bytes.size() - page * kPageBytes));
}

void delete_file(const File* file) {
  std::error_code ignored;
  fs::remove(file->get_path(), ignored);
  std::default_delete<const File>()(file);
}

}  // namespace

ScratchSpace::ScratchSpace(fs::path directory, ScratchObserver observer)
    : directory_(std::move(directory)), observer_(std::move(observer)) {
  std::error_code ignored;
  fs::remove_all(directory_, ignored);
}

void ScratchSpace::begin_epoch(std::uint64_t reserved_bytes) {
  reserved_bytes_ = reserved_bytes;
  has_refused_write_ = false;
}

ScratchRecord::ScratchRecord(std::shared_ptr<const File> file, std::uint64_t offset, ByteSpan bytes)
    : file_(std::move(file)), offset_(offset), size_(bytes.size()), page_checksums_(count_pages(size_)) {
  for (std::size_t page = 0; page < page_checksums_.size(); ++page)
    page_checksums_[page] = compute_checksum(bytes, page);
}

void ScratchRecord::read_pages(std::size_t first_page, std::span<std::byte> bytes) const {
  const std::uint64_t offset = offset_ + first_page * kPageBytes;
  bool is_intact = false;
  try {
    is_intact = file_->read_at(offset, bytes) == bytes.size();
  } catch (const std::system_error& error) {
    throw ScratchError(fmt::format("scratch file is unreadable: {}", error.what()));
  }
  for (std::size_t page = 0; is_intact && page < count_pages(bytes.size()); ++page)
    is_intact = compute_checksum(bytes, page) == page_checksums_[first_page + page];
  if (!is_intact) {
    throw ScratchError(fmt::format("scratch file {} is damaged in the {} bytes from offset {}",
                                   restore_directory_names(file_->get_path()), bytes.size(), offset));
  }
}

Bytes ScratchRecord::read_bytes() const {
  Bytes bytes(size_);
  read_pages(0, bytes);
  return bytes;
}

void ScratchRecord::append_record(const ScratchRecord& next) {
  assert(next.file_ == file_ && next.offset_ == offset_ + size_);
  page_checksums_.append(next.page_checksums_);
  size_ += next.size_;
}

const std::byte* ScratchWindow::read_range(const ScratchRecord& record, std::size_t first, std::size_t end) {
  if (&record != record_ || first < offset_ || end > offset_ + pages_.size()) {
    record_ = nullptr;  // The read may throw.
    offset_ = first / kPageBytes * kPageBytes;
    pages_.clear();
    pages_.resize(std::min(count_pages(end) * kPageBytes, record.get_size()) - offset_);
    record.read_pages(first / kPageBytes, pages_);
    record_ = &record;
  }
  return &pages_[first - offset_];
}

std::optional<ScratchRecord> ScratchWriter::append_record(ByteSpan bytes) {
  if (!accepts_records()) return std::nullopt;
  try {
    write_bytes(bytes);
  } catch (const std::system_error& error) {
    if (space_->observer_.report_refused_write) space_->observer_.report_refused_write(content_name_, error);
    std::exchange(space_, nullptr)->has_refused_write_ = true;
    return std::nullopt;
  }
  // A page of a record is a page of the file, so that reading it takes one disk operation.
  return ScratchRecord(file_, std::exchange(size_, size_ + count_pages(bytes.size()) * kPageBytes), bytes);
}

void ScratchWriter::write_bytes(ByteSpan bytes) {
  const fs::path& directory = space_->directory_;
  if (!file_) fs::create_directories(directory);
  if (fs::space(directory).available < space_->reserved_bytes_ + bytes.size()) {
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device),
                            fmt::format("{} must keep {} bytes free for fragments and etcd",
                                        restore_directory_names(directory), space_->reserved_bytes_.load()));
  }
  if (!file_) {
    const fs::path path = directory / fmt::format("{}.{}", content_name_, space_->file_count_++);
    file_ = {std::make_unique<File>(path, O_CREAT | O_TRUNC | O_RDWR, kPrivateFileMode).release(),
             delete_file};
    if (space_->observer_.report_new_file) space_->observer_.report_new_file(content_name_, path);
  }
  file_->write_at(size_, bytes);
  // A read detects any failure of this call.
  if ((size_ + bytes.size()) / kWritebackBytes > writeback_count_) {
    writeback_count_ = (size_ + bytes.size()) / kWritebackBytes;
    sync_file_range(file_->get_descriptor(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
  }
}

}  // namespace dfamin
