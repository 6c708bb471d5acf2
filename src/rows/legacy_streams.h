// Decodes the streams of PieceForm::kVarints, which releases before 0.5.0 wrote. As in row_streams.h.
#pragma once

#include "base/serialization.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Buffer<std::uint16_t> decompress_legacy_numbers(ByteReader& reader, std::size_t max_count);
Buffer<std::uint16_t> decompress_legacy_symbols(ByteReader& reader, std::uint32_t symbol_count,
                                                std::size_t max_count);
void decompress_legacy_targets(ByteReader& reader, const PackedRows& packed, Buffer<std::uint32_t>& targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
