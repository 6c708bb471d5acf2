#pragma once

#include <zstd.h>

#include <memory>

#include "base/buffer.h"

namespace dfamin {

/// Decompresses one zstd frame in blocks, so that its memory does not depend on the size of the content.
class ZstdFrameReader {
 public:
  /// `compressed` must outlive the reader.
  explicit ZstdFrameReader(ByteSpan compressed);

  /// Returns the next `max_size` bytes, or fewer at the end of the frame. They are valid until the next call.
  /// Throws CorruptDataError.
  ByteSpan read_block(std::size_t max_size);

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_;
  ZSTD_inBuffer input_;
  Bytes block_;
  bool has_ended_ = false;
};

}  // namespace dfamin
