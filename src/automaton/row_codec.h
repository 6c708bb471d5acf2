// The stored form of PackedRows.
#pragma once

#include "automaton/packed_rows.h"
#include "base/serialization.h"

namespace dfamin {

/// The first byte of a piece of rows. row_set.h codes the permuted form, and this file the others. No
/// release has written form 3.
enum class PieceForm : std::uint8_t { kPlain = 1, kCompressed = 2, kPermuted = 4 };

inline bool is_permuted_piece(ByteSpan encoded) {
  return ByteReader(encoded).read_value<PieceForm>() == PieceForm::kPermuted;
}

/// With `compress`, minimizes bytes, for disks and networks. Without, minimizes time, for memory.
Bytes encode_rows(const PackedRows& packed, bool compress);
/// With `has_scattered_targets`, targets are predicted only from a cache of recent ones, which is faster.
void encode_rows(const PackedRows& packed, bool compress, ByteWriter& writer,
                 bool has_scattered_targets = false);

/// Decodes either form into `packed`. Throws CorruptDataError unless the result has `symbol_count` symbols
/// and satisfies every invariant of PackedRows. Does not check the range of the targets.
void decode_rows(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed);

/// Like decode_rows, for bytes that have passed it before or come from pack_rows. Does not check that the
/// patches of each row are disjoint and define it.
void decode_validated_rows(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed);

/// Returns the patch targets within `encoded`, and decodes only the labels, references and patch offsets.
/// Returns null if the targets are compressed or misaligned. Uncompressed pieces are aligned in a segment.
const StateId* find_stored_targets(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed);

/// Like decode_rows, but only for the labels and references. The other arrays keep their old content.
void decode_row_heads(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed);

}  // namespace dfamin
