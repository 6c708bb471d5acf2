// Local files for data that a job can compute again, and that does not fit its memory. They are never synced.
// Each page has a checksum in memory, so a read returns the written bytes or throws.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "base/file.h"

namespace dfamin {

/// Scratch data is unreadable or damaged. The job discards what it has cached, and resumes from its
/// checkpoint.
class ScratchError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

/// Optional callbacks, which run on the thread of a writer.
struct ScratchObserver {
  std::function<void(std::string_view content_name, const std::filesystem::path& path)> report_new_file;
  std::function<void(std::string_view content_name, const std::exception& error)> report_refused_write;
};

/// A directory that holds nothing but scratch files. Thread-safe. Outlives its writers.
class ScratchSpace {
 public:
  /// Deletes whatever an earlier process left in `directory`.
  explicit ScratchSpace(std::filesystem::path directory, ScratchObserver observer = {});

  /// From now on, writes leave `reserved_bytes` of the file system free. Resets has_refused_write.
  void begin_epoch(std::uint64_t reserved_bytes);

  /// Whether data had to stay in memory because the disk was full or failed.
  bool has_refused_write() const { return has_refused_write_; }

 private:
  friend class ScratchWriter;

  std::filesystem::path directory_;
  ScratchObserver observer_;
  std::atomic<std::uint64_t> reserved_bytes_ = 0;
  std::atomic<std::uint64_t> file_count_ = 0;
  std::atomic<bool> has_refused_write_ = false;
};

/// Immutable bytes in a scratch file. The file is deleted with its writer and its last record. Thread-safe.
class ScratchRecord {
 public:
  static constexpr std::size_t kPageBytes = 4096;

  std::size_t get_size() const { return size_; }

  /// Fills `bytes`, which must end with a page or with the record. Throws ScratchError.
  void read_pages(std::size_t first_page, std::span<std::byte> bytes) const;

  /// Returns the whole record. Throws ScratchError.
  Bytes read_bytes() const;

  /// Requires that this record consists of whole pages, and that its writer wrote `next` directly after it.
  void append_record(const ScratchRecord& next);

 private:
  friend class ScratchWriter;

  ScratchRecord(std::shared_ptr<const File> file, std::uint64_t offset, ByteSpan bytes);

  std::shared_ptr<const File> file_;
  std::uint64_t offset_;
  std::size_t size_;
  Buffer<std::uint64_t> page_checksums_;
};

/// Holds the pages of a record that were read last, so that neighboring ranges take one read. The records
/// must keep their addresses for as long as the window is in use.
class ScratchWindow {
 public:
  /// Returns the bytes [`first`, `end`) of `record`, which are valid until the next call. Throws
  /// ScratchError.
  const std::byte* read_range(const ScratchRecord& record, std::size_t first, std::size_t end);

 private:
  const ScratchRecord* record_ = nullptr;
  std::size_t offset_ = 0;
  Bytes pages_;
};

/// Appends records to one file, which it creates on demand. Not thread-safe.
class ScratchWriter {
 public:
  /// `space` may be null. `content_name`, such as "rows", appears in the file name.
  ScratchWriter(ScratchSpace* space, std::string content_name)
      : space_(space), content_name_(std::move(content_name)) {}

  /// Returns nothing if there is no scratch space, or if it is full or fails, and so do all later calls. The
  /// caller then keeps `bytes` in memory.
  std::optional<ScratchRecord> append_record(ByteSpan bytes);

  /// If false, append_record returns nothing.
  bool accepts_records() const { return space_ != nullptr; }

 private:
  void write_bytes(ByteSpan bytes);

  ScratchSpace* space_;
  std::string content_name_;
  std::shared_ptr<const File> file_;
  std::uint64_t size_ = 0;
  std::uint64_t writeback_count_ = 0;
};

}  // namespace dfamin
