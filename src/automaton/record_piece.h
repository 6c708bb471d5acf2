// A piece of Quotient::records has the CertificateRecords of consecutive output states. It is a sequence of
// runs (record_run.h) in any order, whose keys are the offsets of the states in the piece.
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

/// Keeps all records and their fields, but not their order within a state.
Bytes encode_record_piece(const RecordPiece& piece);

/// Returns `row_count` + 1 ascending offsets, from 0 to the number of records. The records of a state ascend
/// by (round, kind, lane), but may repeat those. It does not check their fields. Throws CorruptDataError.
RecordPiece decode_record_piece(ByteSpan encoded, std::size_t row_count);

}  // namespace dfamin
