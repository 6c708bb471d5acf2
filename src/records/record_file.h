#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <optional>

#include "base/file_stamp.h"
#include "records/record_store.h"

namespace dfamin {

/// The file `log` of a directory: checksummed frames of changes, each synced before the next one. It is
/// rewritten when it has doubled, so it stays below twice the size of the records plus a few MiB.
///
/// After a failed fsync, Linux keeps the unwritten pages as clean, and the next fsync succeeds, also in
/// another process. So the file then counts as damaged, and all reads come from the device.
class RecordFile : public RecordLog {
 public:
  static constexpr std::chrono::seconds kScrubInterval{30};

  /// Creates `directory` at the first write.
  explicit RecordFile(const std::filesystem::path& directory)
      : path_(directory / "log"), reserve_path_(directory / "reserve") {}

  /// Logs damage, and keeps the frames that precede it. Throws UnsupportedVersionError.
  StoreContent load_content() override;
  /// Throws std::system_error. A full disk still has room for any changes, until the records have grown by 1
  /// MiB.
  void save_content(const StoreContent& content, const RecordChanges& changes) override;
  void rewrite_content(const StoreContent& content) override;
  /// Reads the file only if another process has changed it, or scrub_file has failed.
  bool is_damaged() override;

  /// Reads all frames, to find damage that leaves the FileStamp unchanged. May overlap the other calls.
  void scrub_file();

 private:
  void sync_loaded_file(std::uint64_t synced_size);
  void verify_file();
  void abandon_file(std::string_view cause);
  void reserve_space();

  const std::filesystem::path path_;
  const std::filesystem::path reserve_path_;  ///< An empty file, whose blocks a rewrite takes.
  std::optional<File> file_;                  ///< Empty if the next write must create it.
  bool is_damaged_ = false;
  FileStamp stamp_;  ///< After the last write or verification.
  std::atomic<bool> has_scrub_failed_ = false;
  std::uint64_t size_ = 0;      ///< Up to the end of the last valid frame.
  std::uint64_t checksum_ = 0;  ///< Of that frame.
  std::uint64_t rewrite_size_ = 0;
  std::uint64_t reserved_size_ = 0;
};

}  // namespace dfamin
