// The streams of the compressed form of encode_rows. Private to this module. The decoders bound their
// allocations and throw CorruptDataError, but leave the invariants of PackedRows to decode_rows.
#pragma once

#include "base/serialization.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

inline constexpr std::size_t kMaxPieceRowCount = std::size_t{1} << kMaxChunkBits;

void compress_numbers(std::span<const std::uint16_t> numbers, ByteWriter& writer);
Buffer<std::uint16_t> decompress_numbers(ByteReader& reader, std::size_t max_count);

void compress_symbols(std::span<const std::uint16_t> symbols, std::uint32_t symbol_count, ByteWriter& writer);
Buffer<std::uint16_t> decompress_symbols(ByteReader& reader, std::uint32_t symbol_count,
                                         std::size_t max_count);

void compress_labels(const PackedRows& packed, ByteWriter& writer);
void decompress_labels(ByteReader& reader, PackedRows& packed);

void compress_references(const PackedRows& packed, ByteWriter& writer);
void decompress_references(ByteReader& reader, PackedRows& packed);

void compress_symbol_sets(const PackedRows& packed, ByteWriter& writer);
void decompress_symbol_sets(ByteReader& reader, PackedRows& packed);

void compress_targets(const PackedRows& packed, std::span<const std::uint32_t> targets, ByteWriter& writer);
/// For targets that may equal or be near an earlier one, but have no other structure.
void compress_scattered_targets(std::span<const std::uint32_t> targets, ByteWriter& writer);
/// Reads either coding. Requires that the other fields of `packed` are valid.
void decompress_targets(ByteReader& reader, const PackedRows& packed, Buffer<std::uint32_t>& targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
