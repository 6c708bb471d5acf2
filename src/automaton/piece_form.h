#pragma once

#include "base/serialization.h"

namespace dfamin {

/// The first byte of a piece of rows. rows/row_set.h codes the permuted form, and rows/row_codec.h the
/// others. Only releases before 0.5.0 write kVarints, and none has written form 3.
enum class PieceForm : std::uint8_t {
  kPlain = 1,
  kVarints = 2,
  kPermuted = 4,
  kHighWords = 5,
  kCompressed = 6
};

/// The pieces of rows that a client or a node can read. Releases before 0.5.0 need kLegacy, whose pieces are
/// no larger than get_legacy_chunk_bits allows, and not of PieceForm::kCompressed.
enum class PieceVersion : std::uint8_t { kLegacy = 1, kCurrent = 2 };

inline bool is_permuted_piece(ByteSpan encoded) {
  return ByteReader(encoded).read_value<PieceForm>() == PieceForm::kPermuted;
}

/// Returns the `window_count` of a permuted piece. Throws CorruptDataError.
inline std::uint32_t read_window_count(ByteSpan encoded) {
  ByteReader reader(encoded);
  reader.read_value<PieceForm>();
  return reader.read_value<std::uint32_t>();
}

}  // namespace dfamin
