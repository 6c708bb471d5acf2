// Standard input as a file that several readers can open.
#pragma once

#include <optional>

#include "base/file.h"

namespace dfamin {

/// Is a checksummed copy in $TMPDIR, or a *stream*, of which only the first block can be read twice.
class StandardInput {
 public:
  /// Makes a standard input that starts with `magic` a stream. Must precede get_instance.
  static void allow_stream(std::string_view magic);
  /// The first call makes the copy.
  static StandardInput& get_instance();

  bool is_stream() const { return !copy_; }
  /// Is the greatest value for a stream.
  std::uint64_t get_size() const { return is_stream() ? UINT64_MAX : consumed_size_; }

  /// As File::read_at. A stream is not thread-safe, and throws std::runtime_error unless it is read in order.
  std::size_t read_at(std::uint64_t offset, std::span<std::byte> bytes);

 private:
  StandardInput();

  std::size_t read_next_bytes(std::span<std::byte> bytes);
  std::size_t read_stream(std::uint64_t offset, std::span<std::byte> bytes);
  std::size_t read_copy(std::uint64_t offset, std::span<std::byte> bytes) const;

  Bytes first_block_;  ///< Of a stream.
  std::uint64_t consumed_size_ = 0;
  std::optional<File> copy_;
  std::vector<SpillBlock> blocks_;  ///< Of `copy_`. All but the last have the same size.
};

}  // namespace dfamin
