#pragma once

#include <filesystem>
#include <string>

namespace dfamin {

/// The end of a file name, in lower case. For "a.CSV.gz", `format` is ".csv" and `compression` is ".gz".
struct FileExtension {
  std::string format;
  std::string compression;  ///< Empty, or the extension of any common compressor.
};

FileExtension parse_file_extension(const std::filesystem::path& path);

}  // namespace dfamin
