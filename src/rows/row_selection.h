// Subsets of rows.
#pragma once

#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Sets `packed` to the rows of `source` at the ascending offsets `selected`, without a search: a row whose
/// reference is not selected inherits its patches. Returns false, and leaves `packed` invalid, if that would
/// add so many patches that pack_rows pays.
bool compose_rows(const PackedRows& source, std::span<const RowOffset> selected, PackedRows& packed);

/// Like compose_rows, but falls back to pack_rows.
void select_rows(const PackedRows& source, std::span<const RowOffset> selected, PackedRows& packed);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
