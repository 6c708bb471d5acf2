#pragma once

#include <cstdint>
#include <cstdlib>

#include "base/file.h"
#include "base/segment_store.h"
#include "base/serialization.h"

namespace dfamin {

/// Defined by each fuzzer. It may reject `input` with CorruptDataError or InvalidInputError.
void fuzz_input(ByteReader input);

inline void require_property(bool holds) {
  if (!holds) std::abort();
}

inline std::uint32_t read_below(ByteReader& input, std::uint32_t limit) {
  return input.read_value<std::uint8_t>() % limit;
}

/// Changes bytes at the offsets that `input` lists, so that a fuzzer starts from valid encodings.
inline void mutate_bytes(ByteReader input, Bytes& bytes) {
  while (input.get_remaining().size() >= 3) {
    const std::size_t offset = input.read_value<std::uint16_t>() % bytes.size();
    bytes[offset] ^= input.read_value<std::byte>();
  }
}

/// Stores a copy of `segment` after mutate_bytes.
inline SegmentRef store_mutated_segment(ByteReader input, SegmentStore& store, const SegmentRef& segment) {
  Bytes bytes(store.read_ranges(std::array{SegmentRange{segment, 0, segment.size}})[0].bytes);
  mutate_bytes(input, bytes);
  return store.put_segment(std::move(bytes), Retention::kScratch).get();
}

/// Replaces the file at `path`, without the cost of an fsync.
inline void write_input_file(const std::filesystem::path& path, ByteSpan content) {
  std::filesystem::remove(path);
  File(path, O_CREAT | O_WRONLY).write_at(0, content);
}

}  // namespace dfamin
