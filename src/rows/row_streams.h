// The streams of the compressed forms of encode_rows. Private to this module. The decoders bound their
// allocations and throw CorruptDataError, but leave the invariants of PackedRows to decode_rows.
#pragma once

#include "automaton/piece_form.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

inline constexpr std::size_t kMaxPieceRowCount = std::size_t{1} << kMaxChunkBits;

/// The stored form of `patch_offsets` and `patch_symbols`.
struct PatchList {
  Buffer<std::uint16_t> counts;  ///< Per row.
  Buffer<std::uint16_t> symbols;
};

/// Writes the labels and the references.
void compress_heads(const PackedRows& packed, ByteWriter& writer);
void decompress_heads(ByteReader& reader, PieceForm form, PackedRows& packed);

/// Writes the symbol sets too.
void compress_patch_list(const PackedRows& packed, const PatchList& list, ByteWriter& writer);
PatchList decompress_patch_list(ByteReader& reader, PieceForm form, PackedRows& packed);

/// `is_scattered` is as in encode_rows.
void compress_targets(std::span<const std::uint32_t> targets, std::size_t row_count, bool is_scattered,
                      ByteWriter& writer);
/// Requires that the other fields of `packed` are valid.
void decompress_targets(ByteReader& reader, const PackedRows& packed, Buffer<std::uint32_t>& targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
