#pragma once

#include <fmt/compile.h>
#include <fmt/format.h>

#include "automaton/file_extension.h"
#include "automaton/zstd_frame.h"
#include "base/file.h"

namespace dfamin {

/// Writes a text file, and compresses it if `path` ends in ".zst".
class LineWriter {
 public:
  /// `file` is an empty file for `path`.
  LineWriter(const std::string& path, std::unique_ptr<AtomicFile> file)
      : file_(std::move(file)), is_compressed_(parse_file_extension(path).compression == ".zst") {}

  /// `format` is the result of FMT_COMPILE.
  template <typename Format, typename... Arguments>
  void write_line(const Format& format, const Arguments&... arguments) {
    fmt::format_to(fmt::appender(buffer_), format, arguments...);
    buffer_.push_back('\n');
    if (buffer_.size() >= kBlockBytes) flush_buffer();
  }

  /// Returns the complete file, for the caller to commit.
  std::unique_ptr<AtomicFile> take_file() {
    flush_buffer();
    return std::move(file_);
  }

 private:
  static constexpr std::size_t kBlockBytes = 1 << 20;

  void flush_buffer() {
    const ByteSpan text = std::as_bytes(std::span(buffer_.data(), buffer_.size()));
    Bytes frame;
    if (is_compressed_) compress_frame(text, /*level=*/1, frame);
    file_->append_bytes(is_compressed_ ? frame : text);
    buffer_.clear();
  }

  std::unique_ptr<AtomicFile> file_;
  bool is_compressed_;
  fmt::memory_buffer buffer_;
};

}  // namespace dfamin
