#include "rows/part_pieces.h"

#include "rows/part_reader.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/row_set.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Like read_part, but returns the digest of the rows.
std::uint64_t read_with_digest(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                               const PieceConsumer& consume) {
  const auto encode_with_digest = [&](const DenseRows& rows, PackedRows& scratch, InputPiece& piece) {
    piece.digest = digest_rows(part.shape, piece.range.first_state, rows);
    if (encode) encode(rows, scratch, piece);
  };
  std::uint64_t digest = 0;
  read_part(part, options, encode_with_digest, [&](InputPiece piece) {
    digest += piece.digest;
    if (consume) consume(std::move(piece));
  });
  return digest;
}

}  // namespace

std::uint64_t digest_part(const Part& part, const ReadOptions& options) {
  return read_with_digest(part, options, nullptr, nullptr);
}

std::uint64_t read_part_pieces(const Part& part, const ReadOptions& options,
                               const std::function<void(const Piece&)>& consume) {
  const auto encode_piece = [](const DenseRows& rows, PackedRows& packed, InputPiece& piece) {
    pack_rows(rows, packed);
    piece.encoded = encode_rows(packed, /*compress=*/false);
  };
  return read_with_digest(part, options, encode_piece, [&](InputPiece piece) {
    consume({piece.range.first_state, piece.range.row_count, share_bytes(std::move(piece.encoded))});
  });
}

std::uint64_t read_wide_rows(const Part& part, const ReadOptions& options, const WideRowVisitor& visit) {
  return read_with_digest(
      part, options,
      [](const DenseRows& rows, PackedRows& /*scratch*/, InputPiece& piece) { piece.rows = rows; },
      [&](InputPiece piece) {
        visit(piece.range.first_state, convert_rows<std::uint64_t>(std::move(piece.rows)));
      });
}

Buffer<StateNumber> list_piece_states(const Shape& shape, const Piece& piece) {
  Buffer<StateNumber> states(piece.row_count);
  std::ranges::copy(RowSetCodec(shape).decode_piece(piece).states, states.begin());
  return states;
}

std::uint64_t digest_excluded_rows(const Shape& shape, const Piece& piece, StateRange range,
                                   DigestFormula formula) {
  if (piece.first_state >= range.first_state && piece.first_state + piece.row_count <= range.get_end_state())
    return 0;
  PackedRows packed;
  DenseRows rows;
  decode_rows(piece.encoded.bytes, shape.symbol_count, packed);
  unpack_rows(packed, rows);
  std::uint64_t digest = 0;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    if (const StateNumber state = piece.first_state + row; !range.contains_state(state))
      digest += digest_table(shape, state, rows.copy_table(row, 1), formula);
  }
  return digest;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
