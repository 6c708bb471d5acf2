#include "base/file.h"

#include <fmt/core.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <random>
#include <system_error>

#include "base/pinned_directory.h"
#include "base/serialization.h"
#include "base/symbolic_links.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kWritebackBytes = 4 << 20;

std::atomic<bool> is_standard_output_written = false;

fs::path resolve_output_path(const fs::path& path, LinkPolicy link_policy) {
  const std::vector<fs::path> paths = is_pinned_path(path) ? follow_links(path) : follow_output_links(path);
  fs::path resolved = link_policy == LinkPolicy::kFollow ? paths.back() : paths.front();
  if (resolved == kStandardStreamPath) return resolved;
  if (const fs::file_status status = fs::status(path); fs::exists(status) && !fs::is_regular_file(status)) {
    throw InvalidInputError(fmt::format("{}: output exists and is not a regular file", path.string()));
  }
  if (!path.has_filename() || !fs::is_directory(resolved.parent_path())) {
    throw InvalidInputError(fmt::format("{}: output is not a file in an existing directory", path.string()));
  }
  return resolved;
}

/// A file without a name leaves nothing behind if the process is killed. NFS does not support such files.
File create_temporary_file(const fs::path& path, mode_t mode) {
  try {
    return {path.parent_path(), O_TMPFILE | O_WRONLY, mode};
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::operation_not_supported) throw;
    return {path, O_CREAT | O_EXCL | O_WRONLY, mode};
  }
}

/// Gives `file` the owner, group, access control list and mode of `original`, as far as the process may.
void copy_permissions(const fs::path& original, const File& file) {
  constexpr const char* kAclName = "system.posix_acl_access";
  struct stat status {};
  if (stat(original.c_str(), &status) != 0) return;
  const int descriptor = file.get_descriptor();
  // The rights of one group must not pass to another.
  if (fchown(descriptor, status.st_uid, status.st_gid) != 0 && fchown(descriptor, -1, status.st_gid) != 0) {
    status.st_mode &= ~S_IRWXG;
  }
  Bytes acl(XATTR_SIZE_MAX);
  const ssize_t acl_size = getxattr(original.c_str(), kAclName, acl.data(), acl.size());
  if (acl_size < 0) fremovexattr(descriptor, kAclName);  // The directory may have passed on a default list.
  if ((acl_size >= 0 && fsetxattr(descriptor, kAclName, acl.data(), acl_size, 0) != 0) ||
      (fchmod(descriptor, status.st_mode & ACCESSPERMS) != 0 && errno != EPERM)) {  // FAT has no modes.
    throw_file_error("keep the permissions of", original);
  }
}

File create_replacement_file(const fs::path& path, const fs::path& temporary_path, mode_t mode) {
  if (path == kStandardStreamPath) return create_scratch_file(fs::temp_directory_path());
  if (mode != kDefaultFileMode || !fs::exists(path)) return create_temporary_file(temporary_path, mode);
  File file = create_temporary_file(temporary_path, kPrivateFileMode);
  copy_permissions(path, file);
  return file;
}

std::string get_descriptor_path(const File& file) {
  return fmt::format("/proc/self/fd/{}", file.get_descriptor());
}

void write_to_standard_output(ByteSpan bytes) {
  is_standard_output_written = true;
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size() || std::fflush(stdout) != 0)
    throw_file_error("write to", "standard output");
}

void copy_to_standard_output(const File& file, std::vector<SpillBlock> blocks) {
  std::ranges::sort(blocks, {}, &SpillBlock::offset);
  Bytes content;
  // A prefix of AT&T text is valid, so damage must be found before the first byte is written.
  for (const SpillBlock& block : blocks) read_spill_block(file, block, content);
  is_standard_output_written = true;
  for (const SpillBlock& block : blocks) {
    read_spill_block(file, block, content);
    write_to_standard_output({content.data(), block.size});
  }
}

}  // namespace

void throw_file_error(std::string_view operation, const fs::path& path) {
  const int code = errno;
  throw std::system_error(code, std::generic_category(),
                          fmt::format("cannot {} {}", operation, restore_directory_names(path)));
}

File::File(fs::path path, int flags, mode_t mode)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, mode)) {
  if (descriptor_ < 0) throw_file_error("open", path_);
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::uint64_t File::get_size() const {
  struct stat status {};
  if (fstat(descriptor_, &status) != 0) throw_file_error("stat", path_);
  return status.st_size;
}

std::size_t File::read_at(std::uint64_t offset, std::span<std::byte> bytes) const {
  std::size_t total = 0;
  while (total < bytes.size()) {
    const ssize_t count =
        pread(descriptor_, &bytes[total], bytes.size() - total, static_cast<off_t>(offset + total));
    if (count == 0) break;
    if (count < 0 && errno != EINTR) throw_file_error("read", path_);
    total += std::max<ssize_t>(count, 0);
  }
  return total;
}

void File::write_at(std::uint64_t offset, ByteSpan bytes) const {
  for (std::size_t total = 0; total < bytes.size();) {
    const ssize_t count =
        pwrite(descriptor_, &bytes[total], bytes.size() - total, static_cast<off_t>(offset + total));
    if (count < 0 && errno != EINTR) throw_file_error("write to", path_);
    total += std::max<ssize_t>(count, 0);
  }
}

void File::sync_to_disk() const {
  if (fsync(descriptor_) != 0) throw_file_error("sync", path_);
}

AtomicFile::AtomicFile(const fs::path& path, mode_t mode, LinkPolicy link_policy)
    : path_(resolve_output_path(path, link_policy)),
      temporary_path_(make_temporary_path(path_.parent_path() / ".dfamin")),
      file_(create_replacement_file(path_, temporary_path_, mode)) {}

AtomicFile::~AtomicFile() { unlink(temporary_path_.c_str()); }

std::unique_ptr<AtomicFile> AtomicFile::stream_to_standard_output() {
  enlarge_pipe(STDOUT_FILENO);
  return std::unique_ptr<AtomicFile>(new AtomicFile);
}

void AtomicFile::reserve_space(std::uint64_t offset, std::uint64_t size) const {
  if (!file_) return;
  fallocate(file_->get_descriptor(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(size));
}

void AtomicFile::write_at(std::uint64_t offset, ByteSpan bytes) {
  if (bytes.empty()) return;
  if (!file_) {
    if (offset != append_offset_) throw std::logic_error("a stream takes bytes only in order");
    return write_to_standard_output(bytes);
  }
  if (path_ == kStandardStreamPath) return spill_blocks_.push_back(write_spill_block(*file_, offset, bytes));
  file_->write_at(offset, bytes);
  const auto first_offset = static_cast<off_t>(offset / kWritebackBytes * kWritebackBytes);
  const auto end_offset = static_cast<off_t>((offset + bytes.size()) / kWritebackBytes * kWritebackBytes);
  if (end_offset > first_offset) {
    // The sync in commit_file reports any failure.
    sync_file_range(file_->get_descriptor(), first_offset, end_offset - first_offset, SYNC_FILE_RANGE_WRITE);
  }
}

void AtomicFile::append_bytes(ByteSpan bytes) {
  write_at(append_offset_, bytes);
  append_offset_ += bytes.size();
}

const fs::path& AtomicFile::stage_file() {
  file_->sync_to_disk();
  if (file_->get_path() != temporary_path_) {
    const std::string source = get_descriptor_path(*file_);
    if (linkat(AT_FDCWD, source.c_str(), AT_FDCWD, temporary_path_.c_str(), AT_SYMLINK_FOLLOW) != 0 &&
        errno != EEXIST) {  // An earlier call has staged the file.
      throw_file_error("create", temporary_path_);
    }
  }
  return temporary_path_;
}

void AtomicFile::commit_file() {
  if (!file_) return;
  if (path_ == kStandardStreamPath) return copy_to_standard_output(*file_, std::move(spill_blocks_));
  if (rename(stage_file().c_str(), path_.c_str()) != 0) throw_file_error("create", path_);
  sync_directory(path_.parent_path());
}

fs::path make_temporary_path(const fs::path& prefix) {
  std::random_device random;
  return fmt::format("{}-{:08x}{:08x}.tmp", prefix.string(), random(), random());
}

File create_scratch_file(const fs::path& directory) {
  File file(make_temporary_path(directory / ".dfamin"), O_CREAT | O_EXCL | O_RDWR, kPrivateFileMode);
  fs::remove(file.get_path());
  return file;
}

void enlarge_pipe(int descriptor) {
  constexpr int kPipeBytes = 1 << 20;  // The default limit for a process without privileges.
  fcntl(descriptor, F_SETPIPE_SZ, kPipeBytes);
}

bool has_written_standard_output() { return is_standard_output_written; }

void sync_directory(const fs::path& directory) try {
  File(directory, O_RDONLY | O_DIRECTORY).sync_to_disk();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::permission_denied) throw;
  // A write-only directory cannot be opened, but its file system can be synced through any file.
  if (syncfs(create_scratch_file(directory).get_descriptor()) != 0) throw_file_error("sync", directory);
}

std::string read_file(const fs::path& path) {
  const File file(path, O_RDONLY);
  std::string content;
  std::array<std::byte, 16384> block{};
  while (const std::size_t size = file.read_at(content.size(), block)) {
    content += view_as_text(std::span(block).first(size));
  }
  return content;
}

void write_file_atomically(const fs::path& path, std::string_view content, mode_t mode) {
  AtomicFile file(path, mode);
  file.append_bytes(view_as_bytes(content));
  file.commit_file();
}

}  // namespace dfamin
