#include "automaton/part_stream.h"

#include <fmt/core.h>
#include <zstd_errors.h>

#include "automaton/file_extension.h"

namespace dfamin {
namespace {

constexpr std::uint16_t kGzipMagic = 0x8B1F;
constexpr std::size_t kMinEvictedBytes = 4 << 20;

}  // namespace

StreamSlice::StreamSlice(const InputReader& file, std::uint64_t offset, std::size_t size)
    : file_(&file),
      offset_(offset),
      size_(size),
      should_evict_(size >= kMinEvictedBytes && !file.is_cached(offset + size - 1)) {}

const std::byte* StreamSlice::read_bytes(std::size_t offset, std::size_t size, Bytes& scratch) const {
  assert(offset + size <= size_);
  if (file_ == nullptr) return content_.data() + offset;
  scratch.resize(size);
  if (file_->read_at(offset_ + offset, scratch) != size) {
    throw InvalidInputError(fmt::format("{}: file shrank while it was read", file_->get_path()));
  }
  if (should_evict_ && offset + size == size_) file_->evict_range(offset_, size_);
  return scratch.data();
}

PartStream::PartStream(const InputFile& input)
    : path_(input.path), file_(input), file_size_(file_.get_size()) {
  std::uint32_t magic = 0;
  file_.read_at(0, std::as_writable_bytes(std::span(&magic, 1)));
  if (magic == ZSTD_MAGICNUMBER || (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START) {
    context_.reset(ZSTD_createDCtx());
    if (!context_) throw std::bad_alloc();
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax,
                           ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  } else if (static_cast<std::uint16_t>(magic) == kGzipMagic) {
    // Not gzread, which takes a damaged member after the first for the end of the file.
    constexpr int kGzipWindowBits = 16 + MAX_WBITS;
    gzip_stream_.reset(new z_stream{});
    if (inflateInit2(gzip_stream_.get(), kGzipWindowBits) != Z_OK) throw std::bad_alloc();
  } else if (file_size_ == 0 && !parse_file_extension(path_).compression.empty()) {
    throw InvalidInputError(fmt::format("{}: compressed file is truncated to 0 bytes", path_));
  }
  if (is_compressed()) input_storage_.resize(ZSTD_DStreamInSize());
}

void PartStream::GzipStreamDeleter::operator()(z_stream* stream) const {
  inflateEnd(stream);
  delete stream;
}

StreamSlice PartStream::take_slice(std::size_t size) {
  if (!is_seekable()) return StreamSlice(read_next_bytes(size));
  const std::uint64_t offset = file_offset_;
  return {file_, offset, skip_bytes(size)};
}

std::string PartStream::take_text(std::size_t size) {
  const StreamSlice slice = take_slice(size);
  Bytes scratch;
  const std::span<const char> text = slice.read_elements<char>(0, slice.get_size(), scratch);
  return {text.begin(), text.end()};
}

std::uint64_t PartStream::skip_bytes(std::uint64_t size) {
  if (is_seekable()) {
    size = std::min(size, file_size_ - file_offset_);
    file_offset_ += size;
    return size;
  }
  std::uint64_t skipped = 0;
  while (const std::size_t count = read_next_bytes(std::min(size - skipped, kReadBlockBytes)).size())
    skipped += count;
  return skipped;
}

bool PartStream::decode_zstd(ZSTD_outBuffer& output) {
  const std::size_t status = ZSTD_decompressStream(context_.get(), &output, &input_);
  if (ZSTD_getErrorCode(status) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  if (ZSTD_isError(status) != 0) {
    throw InvalidInputError(fmt::format("{}: zstd stream is corrupt before byte {}: {}", path_, file_offset_,
                                        ZSTD_getErrorName(status)));
  }
  return status == 0;
}

bool PartStream::decode_gzip(ZSTD_outBuffer& output) {
  z_stream& stream = *gzip_stream_;
  if (!is_inside_frame_) inflateReset(&stream);
  stream.next_in = reinterpret_cast<Bytef*>(input_storage_.data()) + input_.pos;
  stream.avail_in = input_.size - input_.pos;
  stream.next_out = static_cast<Bytef*>(output.dst) + output.pos;
  stream.avail_out = std::min<std::size_t>(output.size - output.pos, std::numeric_limits<uInt>::max());
  const int status = inflate(&stream, Z_NO_FLUSH);
  input_.pos = input_.size - stream.avail_in;
  output.pos = stream.next_out - static_cast<Bytef*>(output.dst);
  if (status == Z_MEM_ERROR) throw std::bad_alloc();
  if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR) {
    throw InvalidInputError(fmt::format("{}: gzip stream is corrupt before byte {}: {}", path_,
                                        file_offset_ - stream.avail_in,
                                        stream.msg != nullptr ? stream.msg : zError(status)));
  }
  return status == Z_STREAM_END;
}

Bytes PartStream::read_next_bytes(std::size_t size) {
  if (is_compressed()) return decompress_bytes(size);
  Bytes content(size);
  content.resize(file_.read_at(file_offset_, content));
  file_offset_ += content.size();
  return content;
}

Bytes PartStream::decompress_bytes(std::size_t size) {
  Bytes content(size);
  ZSTD_outBuffer output{content.data(), size, 0};
  while (output.pos < size) {
    if (input_.pos == input_.size) {
      input_ = {input_storage_.data(), file_.read_at(file_offset_, input_storage_), 0};
      file_offset_ += input_.size;
    }
    const std::size_t previous_size = output.pos;
    const bool is_frame_complete = context_ ? decode_zstd(output) : decode_gzip(output);
    if (input_.size == 0 && output.pos == previous_size) break;
    is_inside_frame_ = !is_frame_complete;
  }
  content.resize(output.pos);
  return content;
}

}  // namespace dfamin
