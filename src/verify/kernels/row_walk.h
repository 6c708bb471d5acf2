// The verifier's own reading of PackedRows. It calls no function of rows/ that interprets patches.
#pragma once

#include <absl/functional/function_ref.h>

#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// One row of a RowWalk.
struct WalkStep {
  std::uint32_t first_patch;
  std::uint16_t patch_count;
  std::uint16_t row;  ///< Its offset in the piece.
  Label label;
  std::uint16_t level;  ///< Its position on the stack of the walk.
  std::uint16_t reference_level;
};

/// A few expanded rows of a piece.
template <typename Value>
struct RowWindow {
  /// kRowPadding elements after the targets are readable.
  const Value* get_targets(std::size_t index) const { return first_targets + index * row_stride; }

  std::span<const WalkStep> steps;
  std::span<const Value> table;  ///< The label and the targets of each. Empty in RowWalk::visit_indexes.
  std::size_t symbol_count;
  const Value* first_targets;
  std::size_t row_stride;
};

template <typename Value>
using WindowVisitor = absl::FunctionRef<void(const RowWindow<Value>&)>;

/// Expands the rows of a piece in a preorder of their references, so that successive rows are similar. The
/// largest subtree of a row comes last, so only a logarithmic number of earlier rows is needed at any time.
class RowWalk {
 public:
  /// This many elements after the steps are readable, and name a row and a patch offset of the piece.
  static constexpr std::size_t kPrefetchStepCount = 16;

  explicit RowWalk(const PackedRows& rows);

  // Both visit each row once, with the elements of their first argument in place of the patch targets.
  void visit_states(std::span<const StateId> patch_states, WindowVisitor<StateId> visit) const;
  void visit_indexes(std::span<const std::uint32_t> patch_indexes, WindowVisitor<std::uint32_t> visit) const;

  const PackedRows& get_rows() const { return rows_; }
  std::span<const WalkStep> get_steps() const { return {steps_.data(), rows_.get_row_count()}; }

 private:
  const PackedRows& rows_;
  Buffer<WalkStep> steps_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
