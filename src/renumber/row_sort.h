// Sorts any number of rows on one rank, in the memory of a batch.
#pragma once

#include "automaton/row_order.h"
#include "renumber/context.h"
#include "renumber/piece_queue.h"

namespace dfamin::renumber {

using SortedRowVisitor =
    absl::FunctionRef<void(const RowSet&, std::span<const std::uint32_t> sorted_indexes)>;

/// Calls `visit` with consecutive ranges of the sorted `rows`. Rows beyond a batch take a merge sort.
void sort_queue(const Context& context, const PieceQueue& rows, const RowOrder& order,
                SortedRowVisitor visit);

}  // namespace dfamin::renumber
