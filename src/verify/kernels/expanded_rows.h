// The verifier's own reading of PackedRows. It calls no function of rows/ that interprets patches.
#pragma once

#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Sets `sets[v]` to the symbols that the value v of PackedRows::patch_symbols stands for.
void decode_patch_symbols(const PackedRows& rows, Buffer<SymbolSet>& sets);

/// Sets `table` to the label and the targets of each row, with `patch_values` in place of the patch targets.
void expand_table(const PackedRows& rows, std::span<const StateId> patch_values, Buffer<StateId>& table);

/// Like expand_table, with the index of the patch that each transition comes from.
void expand_patch_indexes(const PackedRows& rows, Buffer<std::uint32_t>& table);

/// Returns checksum_rows of the expanded `packed`.
std::uint64_t checksum_packed_rows(StateId first_state, const PackedRows& packed);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
