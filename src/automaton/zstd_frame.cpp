#include "automaton/zstd_frame.h"

#include <fmt/core.h>
#include <zstd.h>

#include <memory>

namespace dfamin {

void compress_frame(ByteSpan content, int level, Bytes& output, MatchSearch search) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  // 0 selects the default of the level.
  constexpr int kLongMatchLength = 7;
  constexpr int kSmallHashBits = 6;
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch,
                         search == MatchSearch::kBrief ? kLongMatchLength : 0);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, search == MatchSearch::kBrief ? kSmallHashBits : 0);
  const std::size_t offset = output.size();
  output.resize(offset + ZSTD_compressBound(content.size()));
  const std::size_t size =
      ZSTD_compress2(context.get(), &output[offset], output.size() - offset, content.data(), content.size());
  if (ZSTD_isError(size) != 0)
    throw std::runtime_error(fmt::format("cannot compress: {}", ZSTD_getErrorName(size)));
  output.resize(offset + size);
}

Bytes decompress_frame(ByteSpan compressed, std::size_t max_size) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  // The codes for an unknown size and an invalid header are above any `max_size`.
  const std::uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > max_size)
    throw CorruptDataError(fmt::format("zstd frame does not declare a size of at most {} bytes", max_size));
  Bytes content(size);
  if (ZSTD_decompressDCtx(context.get(), content.data(), size, compressed.data(), compressed.size()) !=
      size) {
    throw CorruptDataError("zstd frame is corrupt");
  }
  return content;
}

}  // namespace dfamin
