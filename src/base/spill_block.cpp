#include "base/spill_block.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/errors.h"
#include "base/file.h"

namespace dfamin {

SpillBlock write_spill_block(const File& file, std::uint64_t offset, ByteSpan bytes) {
  file.write_at(offset, bytes);
  return {offset, bytes.size(), XXH3_64bits(bytes.data(), bytes.size())};
}

void read_spill_block(const File& file, const SpillBlock& block, Bytes& bytes) {
  bytes.resize(block.size);
  if (file.read_at(block.offset, bytes) != block.size ||
      XXH3_64bits(bytes.data(), bytes.size()) != block.checksum) {
    throw CorruptDataError(fmt::format("a temporary file in {} is damaged: wrong checksum at offset {}",
                                       file.get_path().parent_path().string(), block.offset));
  }
}

}  // namespace dfamin
