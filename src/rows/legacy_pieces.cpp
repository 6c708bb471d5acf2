#include "rows/legacy_pieces.h"

#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/row_set.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

void convert_to_legacy_pieces(const Shape& shape, const Piece& piece, DigestFormula formula,
                              const std::function<void(LegacyPiece)>& consume) {
  RowSetCodec codec(shape);
  const PackedRowSet& source = codec.decode_piece(piece);
  const RowSet& set = codec.unpack_piece(source);
  const StateNumber chunk_size = StateNumber{1} << get_legacy_chunk_bits(shape);
  PackedRowSet packed{.window_count = source.window_count};
  for (std::size_t first = 0; first < piece.row_count;) {
    const StateNumber first_state = piece.first_state + first;
    const std::size_t count = std::min(chunk_size - first_state % chunk_size, piece.row_count - first);
    packed.states = Buffer<StateId>(std::span(set.states).subspan(first, count));
    pack_rows(set.rows.copy_rows(first, count), packed.rows, /*compress=*/false);
    const Buffer<StateId> table = set.rows.copy_table(first, count);
    consume({.range = {first_state, count},
             .encoded = is_permuted_piece(piece.encoded.bytes)
                            ? encode_permuted_piece(packed, /*compress=*/false)
                            : encode_rows(packed.rows, /*compress=*/false),
             .digest = digest_table(shape, packed.states, table, formula),
             .checksum = checksum_table(packed.states, table)});
    first += count;
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
