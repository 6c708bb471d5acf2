#include "base/input_file.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/input_reader.h"
#include "base/standard_input.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

File open_regular_file(const std::string& path) {
  try {
    if (fs::exists(path) && !fs::is_regular_file(path)) {
      throw InvalidInputError(
          fmt::format("{}: input is not a regular file; pass a pipe as standard input, with -", path));
    }
    return {path, O_RDONLY};
  } catch (const std::system_error& error) {
    throw InvalidInputError(error.what());
  }
}

FileVersion get_version(const File& file) {
  struct stat status {};
  if (fstat(file.get_descriptor(), &status) != 0) throw_file_error("stat", file.get_path());
  const auto count_nanoseconds = [](const timespec& time) {
    return time.tv_sec * std::uint64_t{1'000'000'000} + time.tv_nsec;
  };
  return {status.st_dev, status.st_ino, status.st_size, count_nanoseconds(status.st_mtim),
          count_nanoseconds(status.st_ctim)};
}

/// Opens the file, because NFS may answer a stat of its path from an outdated cache.
FileVersion find_version(const std::string& path) {
  if (path == kStandardStreamPath) return {};
  try {
    return get_version(open_regular_file(path));
  } catch (const InvalidInputError&) {
    return {};  // The InputReader reports the cause.
  }
}

void require_version(const InputFile& input, const FileVersion& version) {
  if (version != input.version)
    throw InvalidInputError(fmt::format("{}: file changed while it was read", input.path));
}

}  // namespace

InputFile::InputFile(std::string path) : path(std::move(path)), version(find_version(this->path)) {}

void InputFile::require_unchanged() const { require_version(*this, find_version(path)); }

InputReader::InputReader(InputFile input) : input_(std::move(input)) {
  if (input_.path != kStandardStreamPath)
    require_version(input_, get_version(file_.emplace(open_regular_file(input_.path))));
}

bool InputReader::is_stream() const { return !file_ && StandardInput::get_instance().is_stream(); }

std::uint64_t InputReader::get_size() const {
  return file_ ? input_.version.size : StandardInput::get_instance().get_size();
}

std::size_t InputReader::read_at(std::uint64_t offset, std::span<std::byte> bytes) const {
  if (!file_) return StandardInput::get_instance().read_at(offset, bytes);
  const std::size_t size = file_->read_at(offset, bytes);
  require_version(input_, get_version(*file_));
  return size;
}

bool InputReader::is_cached(std::uint64_t offset) const {
  if (!file_) return true;
  const auto page_size = static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
  void* page = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file_->get_descriptor(),
                    static_cast<off_t>(offset - offset % page_size));
  if (page == MAP_FAILED) return true;
  unsigned char residency = 0;
  const bool is_known = mincore(page, 1, &residency) == 0;
  munmap(page, 1);
  return !is_known || residency % 2 == 1;
}

void InputReader::evict_range(std::uint64_t offset, std::size_t size) const {
  if (file_)
    posix_fadvise(file_->get_descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size),
                  POSIX_FADV_DONTNEED);
}

}  // namespace dfamin
