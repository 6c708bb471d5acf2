#include "automaton/record_piece.h"

#include <fmt/core.h>

#include "base/record_codec.h"

namespace dfamin {

Bytes encode_record_piece(const RecordPiece& piece) {
  ByteWriter writer;
  writer.write_array(encode_records(piece.offsets));
  writer.write_array(encode_records(piece.records));
  return writer.take_bytes();
}

RecordPiece decode_record_piece(ByteSpan encoded, std::size_t row_count) {
  ByteReader reader(encoded);
  RecordPiece piece;
  piece.offsets = decode_records(reader.read_array<Bytes>()).reinterpret_as<std::uint32_t>();
  piece.records = decode_records(reader.read_array<Bytes>()).reinterpret_as<CertificateRecord>();
  if (piece.offsets.size() != row_count + 1 || piece.offsets[0] != 0 ||
      piece.offsets.back() != piece.records.size() || !std::ranges::is_sorted(piece.offsets))
    throw CorruptDataError(fmt::format("piece of records has invalid offsets for row_count {}", row_count));
  return piece;
}

}  // namespace dfamin
