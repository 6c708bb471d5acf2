// The stored form of the CertificateRecords of consecutive output states: a piece of Quotient::records.
#pragma once

#include <span>

#include "automaton/certificate.h"

namespace dfamin {

struct RecordPiece {
  std::span<const CertificateRecord> get_records(std::size_t row) const {
    return std::span(records).subspan(offsets[row], offsets[row + 1] - offsets[row]);
  }

  Buffer<std::uint32_t> offsets;  ///< Into `records`: one for each state, and the end.
  Buffer<CertificateRecord> records;
};

/// Decoding restores any records, in any order. Those that follow the rules of certificate.h are smallest.
Bytes encode_record_piece(const RecordPiece& piece);

/// Returns `row_count` + 1 ascending offsets, from 0 to the number of records. It does not check the
/// records' fields. Throws CorruptDataError.
RecordPiece decode_record_piece(ByteSpan encoded, std::size_t row_count);

}  // namespace dfamin
