// The uncompressed content of a part file, read in order.
#pragma once

#include <zlib.h>
#include <zstd.h>

#include <memory>
#include <string>

#include "base/input_reader.h"

namespace dfamin {

/// Consecutive bytes of a PartStream, which must outlive it. The bytes of a seekable file are read only
/// on access, so that slices are read in parallel and into the cache of the thread that processes them.
class StreamSlice {
 public:
  /// A large slice that is not in the page cache leaves it after its last byte is read. The kernel then
  /// reuses the same few pages, whose first touch costs more than the copy.
  StreamSlice(const InputReader& file, std::uint64_t offset, std::size_t size);
  explicit StreamSlice(Bytes content) : size_(content.size()), content_(std::move(content)) {}

  std::size_t get_size() const { return size_; }

  /// Returns `count` elements from index `first`, which may be stored in `scratch`.
  template <typename T>
  std::span<const T> read_elements(std::size_t first, std::size_t count, Bytes& scratch) const {
    return {reinterpret_cast<const T*>(read_bytes(first * sizeof(T), count * sizeof(T), scratch)), count};
  }

 private:
  const std::byte* read_bytes(std::size_t offset, std::size_t size, Bytes& scratch) const;

  const InputReader* file_ = nullptr;
  std::uint64_t offset_ = 0;
  std::size_t size_;
  bool should_evict_ = false;
  Bytes content_;
};

/// A size for read_elements that amortizes the system call and stays in the second-level cache.
inline constexpr std::size_t kReadBlockBytes = 128 << 10;

/// Reads a plain, zstd or gzip file, or standard input for kStandardStreamPath. Throws InvalidInputError if
/// the InputReader does, or if the compressed stream is corrupt or followed by other bytes.
class PartStream {
 public:
  explicit PartStream(const InputFile& input);

  bool is_compressed() const { return context_ || gzip_stream_; }
  /// Whether skipping bytes costs nothing, and slices can be read later.
  bool is_seekable() const { return !is_compressed() && !file_.is_stream(); }
  /// Requires is_compressed.
  std::string_view get_compression_name() const { return context_ ? "zstd" : "gzip"; }

  /// Consumes `size` bytes, or as many as remain.
  StreamSlice take_slice(std::size_t size);

  /// As take_slice, but returns a copy.
  std::string take_text(std::size_t size);

  /// Returns the number of bytes skipped.
  std::uint64_t skip_bytes(std::uint64_t size);

  /// After the end was reached: whether it is inside a zstd frame or a gzip member.
  bool is_truncated() const { return is_inside_frame_; }

 private:
  struct GzipStreamDeleter {
    void operator()(z_stream* stream) const;
  };

  Bytes read_next_bytes(std::size_t size);
  Bytes decompress_bytes(std::size_t size);
  // Each advances `input_` and `output`, and returns whether it has reached the end of a frame or member.
  bool decode_zstd(ZSTD_outBuffer& output);
  bool decode_gzip(ZSTD_outBuffer& output);

  std::string path_;
  InputReader file_;
  std::uint64_t file_size_;
  std::uint64_t file_offset_ = 0;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{nullptr, ZSTD_freeDCtx};
  std::unique_ptr<z_stream, GzipStreamDeleter> gzip_stream_;
  Bytes input_storage_;
  ZSTD_inBuffer input_{};
  bool is_inside_frame_ = false;
};

}  // namespace dfamin
