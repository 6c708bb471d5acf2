#include "base/file_stamp.h"

#include <sys/stat.h>

#include <ratio>

namespace dfamin {
namespace {

FileStamp make_stamp(const struct stat& status) {
  return {status.st_dev, status.st_ino, static_cast<std::uint64_t>(status.st_size),
          status.st_ctim.tv_sec * std::nano::den + status.st_ctim.tv_nsec};
}

}  // namespace

FileStamp read_file_stamp(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw_file_error("stat", path);
  return make_stamp(status);
}

FileStamp read_descriptor_stamp(const File& file) {
  struct stat status {};
  if (fstat(file.get_descriptor(), &status) != 0) throw_file_error("stat", file.get_path());
  return make_stamp(status);
}

void evict_pages(const File& file) { posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED); }

}  // namespace dfamin
