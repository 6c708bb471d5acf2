// Sorts any number of rows on one rank, in the memory of a batch.
#pragma once

#include "renumber/context.h"
#include "renumber/piece_queue.h"
#include "rows/row_order.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

using SortedRowVisitor =
    absl::FunctionRef<void(const RowSet&, std::span<const std::uint32_t> sorted_indexes)>;

/// Calls `visit` with consecutive ranges of the sorted `rows`. Rows beyond a batch take a merge sort.
void sort_queue(const Context& context, const PieceQueue& rows, const RowOrder& order,
                SortedRowVisitor visit);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
