// Tells whether a stored file has changed, and lets reads bypass the page cache. Failures throw
// std::system_error.
#pragma once

#include "base/file.h"

namespace dfamin {

/// Changes if a file is replaced, written or truncated, or gets other permissions.
struct FileStamp {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  std::int64_t change_nanoseconds = 0;

  bool is_same_file(const FileStamp& other) const { return device == other.device && inode == other.inode; }
  bool operator==(const FileStamp&) const = default;
};

FileStamp read_file_stamp(const std::filesystem::path& path);
FileStamp read_descriptor_stamp(const File& file);

/// Makes the next reads of the synced bytes of `file` go to the device.
void evict_pages(const File& file);

}  // namespace dfamin
