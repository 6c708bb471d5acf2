// Rows as the pieces of a dataset.
#pragma once

#include "automaton/dataset.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Returns a segment whose only piece is `encode_rows(rows, compress)`.
Bytes encode_row_segment(StateNumber first_state, const PackedRows& rows, bool compress);

/// Adds `encode_rows(rows, compress)` to `writer`.
void add_row_piece(DatasetWriter& writer, StateNumber first_state, const PackedRows& rows, bool compress);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
