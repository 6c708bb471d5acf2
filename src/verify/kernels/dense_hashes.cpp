// The simple model: for each subblock and each symbol, walk up from the target until an ancestor is old
// enough.
//
// To do that for a vector of symbols at once, the nearest ancestors of the current row's targets are kept in
// arrays that are indexed by symbol. Rows are visited in preorder of their references, so a step to the next
// row replaces few targets. journal/verification.md has the measurements.
#include "verify/kernels/target_hashes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/dense_hashes.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/current_row-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// Expands rows of a piece in `order`, which has each reference before its uses, a window at a time. Of
/// earlier windows it keeps only the rows that later ones refer to, so it touches a small fraction of the
/// memory of expand_table.
class RowWindows {
 public:
  RowWindows(const PackedRows& rows, std::span<const std::uint32_t> patch_values,
             std::span<const std::uint16_t> order, std::size_t window_size)
      : rows_(rows),
        expander_(rows, patch_values.data()),
        order_(order),
        window_size_(window_size),
        last_uses_(rows.get_row_count()),
        addresses_(rows.get_row_count()),
        window_values_((window_size + 1) * rows.symbol_count + kRowPadding, kNoNode),
        kept_values_(order_.size() * rows.symbol_count + kRowPadding) {
    for (std::size_t position = 0; position < order_.size(); ++position)
      last_uses_[order_[position]] = last_uses_[rows.references[order_[position]]] = position;
  }

  /// Returns the rows of the next window, or nothing at the end.
  std::span<const std::uint16_t> expand_window() {
    const std::size_t symbol_count = rows_.symbol_count;
    std::copy_n(get_values(window_size_ - 1), symbol_count, window_values_.data());
    const auto window = order_.subspan(end_, std::min(window_size_, order_.size() - end_));
    end_ += window.size();
    const RowExpander expander = expander_;
    std::uint32_t* values = window_values_.data();
    for (const std::size_t row : window) {
      addresses_[row] = values += symbol_count;
      expander.expand_row(row, addresses_[rows_.references[row]], values);
    }
    for (const std::size_t row : window) {
      if (last_uses_[row] < end_) continue;
      std::uint32_t* copy = &kept_values_[kept_count_++ * symbol_count];
      std::copy_n(std::exchange(addresses_[row], copy), symbol_count, copy);
    }
    return window;
  }

  /// Returns row `index` of the window. The previous row of `order`, or one of kNoNode, precedes it in
  /// memory.
  const std::uint32_t* get_values(std::size_t index) const {
    return &window_values_[(index + 1) * rows_.symbol_count];
  }

 private:
  const PackedRows& rows_;
  RowExpander<std::uint32_t> expander_;
  std::span<const std::uint16_t> order_;
  std::size_t window_size_;
  std::size_t end_ = 0;
  Buffer<std::uint16_t> last_uses_;  ///< By row, the last position in `order_` that needs its values.
  Buffer<const std::uint32_t*> addresses_;
  Buffer<std::uint32_t> window_values_;
  Buffer<std::uint32_t> kept_values_;
  std::size_t kept_count_ = 0;
};

template <bool kIsNarrow>
HWY_FLATTEN HWY_NOINLINE void hash_windows(const SignaturePiece& piece, HashCoefficients& coefficients,
                                           HashConsumer consume) {
  const auto& [rows, targets, subblocks] = piece;
  // The ancestors of a window should fit the first-level cache.
  constexpr std::size_t kWindowPatchCount = 256;
  const std::size_t window_size =
      std::clamp<std::size_t>(kWindowPatchCount * rows.get_row_count() / rows.patch_targets.size(), 1, 32);
  Buffer<std::uint16_t> order = list_rows_in_preorder(rows.references);
  const auto is_unused = [limits = find_birth_limits(rows, subblocks)](std::size_t row) {
    return limits[row] == kNoBirthLimit;
  };
  order.resize(std::remove_if(order.begin(), order.end(), std::cref(is_unused)) - order.begin());
  RowWindows windows(rows, targets.node_indexes, order, window_size);
  CurrentRow<kIsNarrow> current(targets.nodes.data(), rows.symbol_count);
  Buffer<std::uint32_t> patch_nodes(window_size * rows.symbol_count + kRowPadding);
  Buffer<HashedSubblock> hashed_subblocks;
  for (auto window = windows.expand_window(); !window.empty(); window = windows.expand_window()) {
    std::size_t subblock_count = 0;
    std::uint32_t* end = patch_nodes.data();
    for (const std::size_t row : window) {
      __builtin_prefetch(subblocks.list.data() + subblocks.offsets[row]);
      subblock_count += subblocks.offsets[row + 1] - subblocks.offsets[row];
      const auto nodes = targets.node_indexes.subspan(rows.patch_offsets[row]);
      const std::size_t count = rows.patch_offsets[row + 1] - rows.patch_offsets[row];
      // Most rows take the copy of constant size, which has no unpredictable branch.
      if (count <= kRowPadding && kRowPadding <= nodes.size()) {
        std::memcpy(end, nodes.data(), kRowPadding * sizeof *end);
      } else {
        std::copy_n(nodes.data(), count, end);
      }
      end += count;
    }
    prefetch_ancestors(targets.nodes, {patch_nodes.data(), end}, kLevelCount);
    hashed_subblocks.resize(subblock_count);
    HashedSubblock* hashed = hashed_subblocks.data();
    const std::uint32_t* values = windows.get_values(0);
    for (const std::size_t row : window) {
      current.set_targets(values, values - rows.symbol_count);
      for (std::size_t index = subblocks.offsets[row]; index < subblocks.offsets[row + 1]; ++index) {
        if (subblocks.list[index].round == 0) continue;
        hashed->index = index;
        current.hash_targets(subblocks.list[index].round, coefficients, (hashed++)->hashes);
      }
      values += rows.symbol_count;
    }
    consume({hashed_subblocks.data(), hashed});
  }
}

void hash_rows(const SignaturePiece& piece, HashCoefficients& coefficients, HashConsumer consume) {
  (piece.rows.symbol_count <= kSymbolsPerMask ? hash_windows<true> : hash_windows<false>)(piece, coefficients,
                                                                                          consume);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(hash_rows);

void TargetHasher::hash_dense_rows(const SignaturePiece& piece, HashConsumer consume) {
  HWY_DYNAMIC_DISPATCH(hash_rows)(piece, coefficients_, consume);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
