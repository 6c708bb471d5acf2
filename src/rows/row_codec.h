// The stored form of PackedRows.
#pragma once

#include "automaton/piece_form.h"
#include "base/serialization.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// With `compress`, minimizes bytes, for disks and networks. Without, minimizes time, for memory.
Bytes encode_rows(const PackedRows& packed, bool compress);
/// With `has_scattered_targets`, it tries no other coding than that of scattered_targets.h.
void encode_rows(const PackedRows& packed, bool compress, ByteWriter& writer,
                 bool has_scattered_targets = false);

/// Decodes either form into `packed`. Throws CorruptDataError unless the result has `symbol_count` symbols
/// and satisfies every invariant of PackedRows. Does not check the range of the targets.
void decode_rows(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed);

/// Like decode_rows, for bytes that have passed it before or come from pack_rows. Does not check that the
/// patches of each row are disjoint and define it.
void decode_validated_rows(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed);

/// Returns the patch targets within `encoded`, and decodes only the labels, references and patch offsets.
/// Returns null if the targets are compressed, misaligned or not stored as StateId. Uncompressed pieces are
/// aligned in a segment.
const StateId* find_stored_targets(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed);

/// Like decode_rows, but only for the labels and references. The other arrays keep their old content.
void decode_row_heads(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
