// Input files, which must not change while a command reads them.
#pragma once

#include <cstdint>
#include <string>

namespace dfamin {

/// Differs after the file was written or replaced. All zero for standard input and for an unreadable file.
struct FileVersion {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::int64_t size = 0;
  std::uint64_t modification_nanoseconds = 0;
  std::uint64_t change_nanoseconds = 0;  ///< Unlike the modification time, no writer can set it back.

  bool operator==(const FileVersion&) const = default;
};

/// A path, and the only version of its file that may be read.
struct InputFile {
  /// Takes the current version.
  explicit InputFile(std::string path);
  InputFile(std::string path, const FileVersion& version) : path(std::move(path)), version(version) {}

  /// Throws InvalidInputError unless `path` still has `version`.
  void require_unchanged() const;

  std::string path;
  FileVersion version;
};

}  // namespace dfamin
