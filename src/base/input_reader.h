#pragma once

#include <optional>

#include "base/file.h"
#include "base/input_file.h"

namespace dfamin {

/// Reads one version of a regular file. For kStandardStreamPath, it reads the StandardInput. Throws
/// InvalidInputError if the file cannot be opened or has another version.
class InputReader {
 public:
  explicit InputReader(InputFile input);

  const std::string& get_path() const { return input_.path; }
  /// See StandardInput.
  bool is_stream() const;
  std::uint64_t get_size() const;

  /// As File::read_at. It never returns a byte of another version.
  std::size_t read_at(std::uint64_t offset, std::span<std::byte> bytes) const;

  /// Whether the page cache has the byte at `offset`. True if that is unknown.
  bool is_cached(std::uint64_t offset) const;
  /// Asks the kernel to remove a range from the page cache.
  void evict_range(std::uint64_t offset, std::size_t size) const;

 private:
  InputFile input_;
  std::optional<File> file_;  ///< Empty for standard input.
};

}  // namespace dfamin
