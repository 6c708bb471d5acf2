#include "automaton/zstd_frame_reader.h"

namespace dfamin {

ZstdFrameReader::ZstdFrameReader(ByteSpan compressed)
    : context_(ZSTD_createDCtx(), ZSTD_freeDCtx), input_{compressed.data(), compressed.size(), 0} {
  if (!context_) throw std::bad_alloc();
}

ByteSpan ZstdFrameReader::read_block(std::size_t max_size) {
  block_.resize(max_size);
  ZSTD_outBuffer output{block_.data(), max_size, 0};
  while (!has_ended_ && output.pos < max_size) {
    const std::size_t result = ZSTD_decompressStream(context_.get(), &output, &input_);
    has_ended_ = result == 0;
    const bool is_truncated = !has_ended_ && input_.pos == input_.size && output.pos < max_size;
    if (ZSTD_isError(result) != 0 || is_truncated) throw CorruptDataError("zstd frame is corrupt");
  }
  return {block_.data(), output.pos};
}

}  // namespace dfamin
