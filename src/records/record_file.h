#pragma once

#include <filesystem>
#include <optional>

#include "base/file.h"
#include "records/record_store.h"

namespace dfamin {

/// The file `log` of a directory: checksummed frames of changes, each synced before the next one. It is
/// rewritten when it has doubled, so it stays below twice the size of the records plus a few MiB.
class RecordFile : public RecordLog {
 public:
  /// Creates `directory` at the first write.
  explicit RecordFile(const std::filesystem::path& directory) : path_(directory / "log") {}

  /// Logs damage, and keeps the frames that precede it. Throws UnsupportedVersionError.
  StoreContent load_content() override;
  /// Throws std::system_error. A full disk still has room for some MiB of changes.
  void save_content(const StoreContent& content, const RecordChanges& changes) override;
  void rewrite_content(const StoreContent& content) override;

 private:
  void reserve_space();

  const std::filesystem::path path_;
  std::optional<File> file_;    ///< Empty if the next write must create it.
  std::uint64_t size_ = 0;      ///< Up to the end of the last valid frame.
  std::uint64_t checksum_ = 0;  ///< Of that frame.
  std::uint64_t rewrite_size_ = 0;
  std::uint64_t reserved_size_ = 0;
};

}  // namespace dfamin
