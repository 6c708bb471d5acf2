#include "automaton/file_extension.h"

#include <absl/strings/ascii.h>

#include <set>

namespace dfamin {

FileExtension parse_file_extension(const std::filesystem::path& path) {
  static const std::set<std::string> kCompressions = {
      ".zst", ".zstd", ".gz",     ".gzip",    ".bz2", ".xz", ".lzma", ".lz",
      ".lz4", ".lzo",  ".snappy", ".deflate", ".br",  ".z",  ".zip",  ".7z"};
  const std::filesystem::path name = absl::AsciiStrToLower(path.filename().string());
  if (!kCompressions.contains(name.extension())) return {name.extension()};
  return {name.stem().extension(), name.extension()};
}

}  // namespace dfamin
