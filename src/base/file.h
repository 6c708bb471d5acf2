// POSIX files. A failure throws std::system_error with a message that names the path.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/spill_block.h"

namespace dfamin {

/// The umask applies to both.
inline constexpr mode_t kDefaultFileMode = 0666;
inline constexpr mode_t kPrivateFileMode = 0600;

/// The path that stands for standard input or standard output.
inline constexpr std::string_view kStandardStreamPath = "-";

/// Throws std::system_error for `errno`, with the message "cannot `operation` `path`".
[[noreturn]] void throw_file_error(std::string_view operation, const std::filesystem::path& path);

/// Owns a file descriptor. The const functions may be called concurrently.
class File {
 public:
  /// `flags` and `mode` are those of open(2). O_CLOEXEC is implied.
  File(std::filesystem::path path, int flags, mode_t mode = kDefaultFileMode);
  File(File&& other) noexcept
      : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~File();

  int get_descriptor() const { return descriptor_; }
  const std::filesystem::path& get_path() const { return path_; }
  std::uint64_t get_size() const;

  /// Returns the number of bytes read, which is less than `bytes.size()` only at the end of the file.
  std::size_t read_at(std::uint64_t offset, std::span<std::byte> bytes) const;
  void write_at(std::uint64_t offset, ByteSpan bytes) const;
  void sync_to_disk() const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

/// Whether an output replaces the target of a symbolic link at its path, or the link itself.
enum class LinkPolicy : std::uint8_t { kFollow, kReplace };

/// An output file that appears, or replaces an existing one, only when it is complete and durable. With the
/// default `mode`, it keeps the permissions of the file that it replaces. For kStandardStreamPath, the
/// content waits in $TMPDIR until commit_file copies it to standard output.
class AtomicFile {
 public:
  /// Throws InvalidInputError if `path` has no parent directory, or exists and is not a regular file.
  explicit AtomicFile(const std::filesystem::path& path, mode_t mode = kDefaultFileMode,
                      LinkPolicy link_policy = LinkPolicy::kFollow);
  ~AtomicFile();

  /// Returns one for standard output that is not atomic: it writes at once. It takes bytes only in order.
  static std::unique_ptr<AtomicFile> stream_to_standard_output();

  /// Absolute and without symbolic links, or kStandardStreamPath.
  const std::filesystem::path& get_path() const { return path_; }

  /// Allocates a range that will be written, without changing the file size. A failure is left to that write.
  void reserve_space(std::uint64_t offset, std::uint64_t size) const;

  /// Also starts the writeback of large files, which shortens the wait in commit_file.
  void write_at(std::uint64_t offset, ByteSpan bytes);

  /// Writes after the bytes of the previous call.
  void append_bytes(ByteSpan bytes);

  void sync_to_disk() const {
    if (file_) file_->sync_to_disk();
  }

  /// Syncs the file, and returns a hidden name of it beside get_path(), which the caller may rename instead
  /// of calling commit_file. Not for standard output.
  const std::filesystem::path& stage_file();

  /// Syncs the file, gives it its name, and syncs the directory.
  void commit_file();

 private:
  AtomicFile() : path_(kStandardStreamPath) {}

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  std::optional<File> file_;  ///< Empty for a stream.
  std::uint64_t append_offset_ = 0;
  std::vector<SpillBlock> spill_blocks_;  ///< Only for standard output.
};

/// Returns `prefix` with a random suffix.
std::filesystem::path make_temporary_path(const std::filesystem::path& prefix);

/// Returns an empty private file on the file system of `directory`, which is deleted when it is closed.
File create_scratch_file(const std::filesystem::path& directory);

/// Lets the two ends of a pipe switch less often. Has no effect on another `descriptor`.
void enlarge_pipe(int descriptor);

/// Whether an AtomicFile has written to standard output.
bool has_written_standard_output();

/// Makes the creation, renaming and removal of the entries of `directory` durable.
void sync_directory(const std::filesystem::path& directory);

std::string read_file(const std::filesystem::path& path);
void write_file_atomically(const std::filesystem::path& path, std::string_view content,
                           mode_t mode = kDefaultFileMode);

}  // namespace dfamin
