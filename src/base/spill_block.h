// Checksummed blocks of a temporary file.
#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace dfamin {

class File;

struct SpillBlock {
  std::uint64_t offset = 0;
  std::size_t size = 0;
  std::uint64_t checksum = 0;
};

SpillBlock write_spill_block(const File& file, std::uint64_t offset, ByteSpan bytes);

/// Replaces `bytes` by the content of `block`. Throws CorruptDataError unless that is what was written.
void read_spill_block(const File& file, const SpillBlock& block, Bytes& bytes);

}  // namespace dfamin
