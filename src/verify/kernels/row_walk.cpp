#include "verify/kernels/row_walk.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/row_walk.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/row_expander-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// A window and its copies stay in the first-level cache.
constexpr std::size_t kWindowValueCount = 4096;

/// Without labels, each row starts a cache line.
template <bool kHasLabels, typename Value>
HWY_INLINE void expand_windows(const RowWalk& walk, const Value* patch_values, WindowVisitor<Value> visit) {
  const PackedRows& rows = walk.get_rows();
  const RowExpander expander(walk, patch_values);
  const std::size_t row_size =
      kHasLabels ? 1 + rows.symbol_count : (rows.symbol_count + kRowPadding - 1) / kRowPadding * kRowPadding;
  const std::size_t window_size = std::min(kWindowValueCount / row_size + 1, rows.get_row_count());
  Buffer<Value> table(window_size * row_size + kRowPadding, 0);
  Buffer<Value> kept_rows(kLevelCount * row_size + kRowPadding, 0);
  std::array<const Value*, kLevelCount> stack{kept_rows.data()};
  for (std::span<const WalkStep> steps = walk.get_steps(); !steps.empty();) {
    const std::span<const WalkStep> window = steps.first(std::min(window_size, steps.size()));
    steps = steps.subspan(window.size());
    Value* values = table.data();
    for (const WalkStep& step : window) {
      if constexpr (kHasLabels) *values++ = step.label;
      expander.expand_row(step, stack[step.reference_level], values, [](std::size_t, Value, Value) {});
      stack[step.level] = values;
      values += kHasLabels ? rows.symbol_count : row_size;
    }
    visit({window,
           {table.data(), kHasLabels ? values : table.data()},
           rows.symbol_count,
           &table[kHasLabels ? 1 : 0],
           row_size});
    for (std::size_t level = 0; level <= window.back().level; ++level) {
      Value* kept_row = &kept_rows[level * row_size];
      if (stack[level] != kept_row) expander.copy_row(std::exchange(stack[level], kept_row), kept_row);
    }
  }
}

HWY_FLATTEN void expand_words(const RowWalk& walk, const std::uint32_t* patch_values,
                              WindowVisitor<std::uint32_t> visit) {
  expand_windows</*kHasLabels=*/false>(walk, patch_values, visit);
}

HWY_FLATTEN void expand_ids(const RowWalk& walk, const StateId* patch_values, WindowVisitor<StateId> visit) {
  expand_windows</*kHasLabels=*/true>(walk, patch_values, visit);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(expand_words);
HWY_EXPORT(expand_ids);

RowWalk::RowWalk(const PackedRows& rows) : rows_(rows), steps_(rows.get_row_count() + kPrefetchStepCount) {
  std::fill_n(steps_.end() - kPrefetchStepCount, kPrefetchStepCount, WalkStep{});
  struct Subtree {
    std::uint32_t largest_child = 0;  ///< Its size above its row.
    std::uint16_t size = 1;
    std::uint16_t first_position = 0;
    std::uint16_t end_position = 0;  ///< Of the children so far, but the largest.
    std::uint16_t level = 0;
  };
  constexpr unsigned kRowBits = std::numeric_limits<std::uint16_t>::digits;
  const std::uint32_t row_count = narrow_cast(rows.get_row_count());
  const std::uint16_t* references = rows.references.data();
  Buffer<Subtree> subtrees(row_count, {});
  for (std::uint32_t row = row_count; row-- > 0;) {
    if (references[row] == row) continue;
    Subtree& parent = subtrees[references[row]];
    parent.size += subtrees[row].size;
    parent.largest_child =
        std::max(parent.largest_child, std::uint32_t{subtrees[row].size} << kRowBits | row);
  }
  std::uint32_t root_end = 0;
  for (std::uint32_t row = 0; row < row_count; ++row) {
    Subtree& subtree = subtrees[row];
    std::uint32_t position = root_end;
    std::uint16_t reference_level = 0;
    if (references[row] == row) {
      root_end += subtree.size;
    } else {
      Subtree& parent = subtrees[references[row]];
      // Products replace an unpredictable branch.
      const auto is_smaller = static_cast<std::uint32_t>(parent.largest_child % (1U << kRowBits) != row);
      position = parent.first_position + parent.size - subtree.size;
      position += is_smaller * (parent.end_position - position);
      parent.end_position += is_smaller * subtree.size;
      reference_level = parent.level;
      subtree.level = parent.level + is_smaller;
    }
    subtree.first_position = position;
    subtree.end_position = position + 1;
    const std::uint32_t first_patch = rows.patch_offsets[row];
    steps_[position] = {first_patch,
                        static_cast<std::uint16_t>(rows.patch_offsets[row + 1] - first_patch),
                        static_cast<std::uint16_t>(row),
                        rows.labels[row],
                        subtree.level,
                        reference_level};
  }
}

void RowWalk::visit_states(std::span<const StateId> patch_states, WindowVisitor<StateId> visit) const {
  HWY_DYNAMIC_DISPATCH(expand_ids)(*this, patch_states.data(), visit);
}

void RowWalk::visit_indexes(std::span<const std::uint32_t> patch_indexes,
                            WindowVisitor<std::uint32_t> visit) const {
  HWY_DYNAMIC_DISPATCH(expand_words)(*this, patch_indexes.data(), visit);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
