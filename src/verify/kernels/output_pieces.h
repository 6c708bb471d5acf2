#pragma once

#include "verify/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Each list has one piece for each non-empty range of OutputLayout::get_ranges.
struct OutputPieces {
  /// Returns the piece of `rows` for such a `range`.
  const PieceLocation& find_rows(const Chunk& range) const {
    return *std::ranges::lower_bound(rows, range.first_state, {}, &PieceLocation::first_state);
  }

  std::vector<PieceLocation> rows;
  std::vector<PieceLocation> lineage;
  std::vector<PieceLocation> records;  ///< Empty if the certificate has no rules.
};

/// Returns the datasets that are indexed by output state.
std::vector<const Dataset*> list_output_datasets(const Quotient& quotient);

/// Collective. `directories` are the result of read_directories for list_output_datasets. Checks that the
/// pieces of each dataset cover this rank's output states exactly.
OutputPieces locate_output_pieces(const Context& context, const PieceLists& directories);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
