// What rank 0 derives from a sample of the rows. The sample stays encoded, because it grows with the whole
// automaton.
#pragma once

#include "renumber/row_sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// The queues of samples get the memory budget divided by this.
inline constexpr std::uint64_t kSampleBudgetDivisor = 8;

/// Collective. Returns the union of each rank's `sample` on rank 0, and no rows on the others.
PieceQueue gather_sample(const Context& context, PieceQueue sample, QueueSpace& space);

/// Collective. Returns about one in `spacing` rows of the samples of all ranks. Groups of ranks sort theirs,
/// and keep rows at equal distances. So the result estimates quantiles almost as well as all rows do.
PieceQueue thin_sample(const Context& context, PieceQueue sample, const RowOrder& order,
                       std::uint64_t spacing, QueueSpace& space);

/// Collective. Returns RowOrder::fit_sample of a result of gather_sample.
RowOrder fit_order(const Context& context, const PieceQueue& sample);

/// Collective. Sorts a result of gather_sample, and returns its rows at the ascending `indexes` of rank 0.
PieceQueue select_bounds(const Context& context, const PieceQueue& sample, const RowOrder& order,
                         std::span<const std::uint64_t> indexes, QueueSpace& space);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
