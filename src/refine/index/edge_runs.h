// Run-length coding of a chunk's transitions.
//
// The rows are put in the preorder of their reference forest, which makes similar rows adjacent. A run is
// then a rectangle of the table, consecutive positions by a set of symbols, in which all targets are equal.
// An Aho-Corasick chunk has about two runs per patch, against 64 transitions per row.
#pragma once

#include <absl/functional/function_ref.h>

#include "refine/input_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct EdgeRun {
  SymbolMask mask;
  StateId target;
  std::uint16_t first_symbol;
  std::uint16_t first_position;  ///< Relative to the chunk.
  std::uint16_t end_position;
};

/// Appends the rows of `chunk`, as offsets from its first state, to `row_order` in the order of their
/// positions.
void append_row_order(InputRows& input, const Chunk& chunk, Buffer<std::uint16_t>& row_order);

using RunVisitor = absl::FunctionRef<void(std::span<const EdgeRun>)>;

/// Calls `visit` with batches of runs that cover each transition of a chunk exactly once. `row_order` starts
/// with the order of `rows`.
void find_edge_runs(const DenseRows& rows, std::span<const std::uint16_t> row_order, RunVisitor visit);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
