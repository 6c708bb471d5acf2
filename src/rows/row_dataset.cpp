#include "rows/row_dataset.h"

#include "rows/row_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Bytes encode_row_segment(StateNumber first_state, const PackedRows& rows, bool compress) {
  return encode_piece_segment({first_state, rows.get_row_count()},
                              [&](ByteWriter& bytes) { encode_rows(rows, compress, bytes); });
}

void add_row_piece(DatasetWriter& writer, StateNumber first_state, const PackedRows& rows, bool compress) {
  writer.add_piece({first_state, rows.get_row_count()},
                   [&](ByteWriter& bytes) { encode_rows(rows, compress, bytes); });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
