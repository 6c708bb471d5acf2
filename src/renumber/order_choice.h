#pragma once

#include <optional>

#include "automaton/renumbering.h"
#include "renumber/context.h"
#include "rows/row_order.h"
#include "shard/piece_range.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

using PieceVisitor = absl::FunctionRef<void(const Piece&, const RowSet&)>;

/// Collective: one operation. If it returns false, choose_order would keep the numbers in
/// RenumberingMode::kAutomatic.
bool has_scattered_rows(const Shard& shard, absl::FunctionRef<const DenseRows&(const Chunk&)> unpack_chunk);

/// Collective. Returns the order by which to renumber the states of `input`, or nothing to keep their
/// numbers. It sorts a sample and counts the patches that this saves. The result depends only on the
/// automaton and on `mode`: neither on the stored pieces nor on the ranks. `is_permuted` tells whether any
/// piece is. It then has to expand all pieces, and passes them to `visit_piece`, unless `mode` is kNever.
std::optional<RowOrder> choose_order(const Context& context, const PieceRange& input, bool is_permuted,
                                     RenumberingMode mode, PieceVisitor visit_piece);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
