// The simple model: for each part and each symbol, walk up from the target until an ancestor is old enough.
//
// To do that for a vector of symbols at once, the nearest ancestors of the current row's targets are kept in
// arrays that are indexed by symbol. Rows are visited in preorder of their references, so a step to the next
// row replaces few targets. journal/verification.md has the measurements.
#include "verify/dense_signatures.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/dense_signatures.cpp"
#include <hwy/foreach_target.h>

#include "automaton/unpack_row-inl.h"
#include "verify/current_row-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::verify::HWY_NAMESPACE {

/// Expands the rows of a piece in preorder, a window at a time. Of earlier windows it keeps only the rows
/// that later ones refer to, so it touches a small fraction of the memory of unpack_rows.
class RowWindows {
 public:
  RowWindows(const PackedRows& rows, std::span<const std::uint32_t> patch_values, std::size_t window_size)
      : rows_(rows),
        unpacker_(rows, patch_values.data()),
        order_(list_rows_in_preorder(rows.references)),
        window_size_(window_size),
        last_uses_(order_.size()),
        addresses_(order_.size()),
        window_values_((window_size + 1) * rows.symbol_count + kRowPadding, kNoState),
        kept_values_(order_.size() * rows.symbol_count + kRowPadding) {
    for (std::size_t position = 0; position < order_.size(); ++position)
      last_uses_[order_[position]] = last_uses_[rows.references[order_[position]]] = position;
  }

  std::span<const std::uint16_t> get_order() const { return order_; }

  /// Returns the rows of the next window, or nothing at the end.
  std::span<const std::uint16_t> expand_window() {
    const std::size_t symbol_count = rows_.symbol_count;
    std::copy_n(get_values(window_size_ - 1), symbol_count, window_values_.data());
    const auto window = std::span(order_).subspan(end_, std::min(window_size_, order_.size() - end_));
    end_ += window.size();
    const row_ops::RowUnpacker unpacker = unpacker_;
    std::uint32_t* values = window_values_.data();
    for (const std::size_t row : window) {
      addresses_[row] = values += symbol_count;
      unpacker.unpack_row(row, addresses_[rows_.references[row]], values);
    }
    for (const std::size_t row : window) {
      if (last_uses_[row] < end_) continue;
      std::uint32_t* copy = &kept_values_[kept_count_++ * symbol_count];
      row_ops::copy_values(std::exchange(addresses_[row], copy), symbol_count, copy);
    }
    return window;
  }

  /// Returns row `index` of the window. The previous row in preorder, or one of kNoState, precedes it in
  /// memory.
  const std::uint32_t* get_values(std::size_t index) const {
    return &window_values_[(index + 1) * rows_.symbol_count];
  }

 private:
  const PackedRows& rows_;
  row_ops::RowUnpacker unpacker_;
  Buffer<std::uint16_t> order_;
  std::size_t window_size_;
  std::size_t end_ = 0;
  Buffer<std::uint16_t> last_uses_;  ///< By row, the last position in `order_` that needs its values.
  Buffer<const std::uint32_t*> addresses_;
  Buffer<std::uint32_t> window_values_;
  Buffer<std::uint32_t> kept_values_;
  std::size_t kept_count_ = 0;
};

/// How many patches ahead CodedNodes prefetches.
constexpr std::size_t kLookaheadCount = 48;

/// Returns the node indexes of the patches of all rows in `order`, and zeros for one more row and the
/// lookahead.
Buffer<std::uint32_t> list_patch_nodes(const SignaturePiece& piece, std::span<const std::uint16_t> order) {
  static_assert(kLookaheadCount >= kRowPadding);
  const std::span<const std::uint32_t> all_indexes = piece.targets.node_indexes;
  Buffer<std::uint32_t> indexes(all_indexes.size() + piece.rows.symbol_count + kLookaheadCount);
  std::uint32_t* end = indexes.data();
  for (const std::size_t row : order) {
    const std::size_t first = piece.rows.patch_offsets[row];
    const std::size_t count = piece.rows.patch_offsets[row + 1] - first;
    // Most rows take the copy of constant size, which has no unpredictable branch.
    if (count <= kRowPadding && first + kRowPadding <= all_indexes.size()) {
      std::memcpy(end, &all_indexes[first], kRowPadding * sizeof *end);
    } else {
      std::copy_n(all_indexes.data() + first, count, end);
    }
    end += count;
  }
  std::fill(end, indexes.end(), 0);
  return indexes;
}

template <bool kIsNarrow, typename Nodes>
HWY_FLATTEN HWY_NOINLINE void hash_windows(const SignaturePiece& piece, Nodes nodes, SymbolWeights& weights,
                                           HashConsumer consume) {
  const auto& [rows, targets, parts] = piece;
  // The ancestors of a window should fit the first-level cache.
  constexpr std::size_t kWindowPatchCount = 256;
  RowWindows windows(
      rows, targets.node_indexes,
      std::clamp<std::size_t>(kWindowPatchCount * rows.get_row_count() / rows.patch_targets.size(), 1, 32));
  CurrentRow<kIsNarrow> current(targets.nodes.data(), rows.symbol_count);
  Buffer<std::uint32_t> patch_nodes = list_patch_nodes(piece, windows.get_order());
  std::uint32_t* next_patch = patch_nodes.data();
  const auto count_patches = [&piece](std::size_t row) {
    return piece.rows.patch_offsets[row + 1] - piece.rows.patch_offsets[row];
  };
  Buffer<HashedPart> hashed_parts;
  for (auto window = windows.expand_window(); !window.empty(); window = windows.expand_window()) {
    std::size_t part_count = 0;
    std::size_t patch_count = 0;
    for (const std::size_t row : window) {
      __builtin_prefetch(parts.list.data() + parts.offsets[row]);
      patch_count += count_patches(row);
      part_count += parts.offsets[row + 1] - parts.offsets[row];
    }
    nodes.prefetch_window({next_patch, patch_count});
    hashed_parts.resize(part_count);
    HashedPart* hashed = hashed_parts.data();
    const std::uint32_t* values = windows.get_values(0);
    for (const std::size_t row : window) {
      current.set_targets(values, values - rows.symbol_count, nodes.make_reader(next_patch));
      next_patch += count_patches(row);
      for (std::size_t part = parts.offsets[row]; part < parts.offsets[row + 1]; ++part, ++hashed) {
        hashed->index = part;
        current.hash_targets(parts.list[part].round, weights, hashed->hashes);
      }
      values += rows.symbol_count;
    }
    consume(hashed_parts);
  }
}

struct PlainNodes {
  std::span<const AncestorNode> nodes;

  void prefetch_window(std::span<std::uint32_t> indexes) const {
    prefetch_ancestors(nodes, indexes, kLevelCount);
  }
  auto make_reader(const std::uint32_t* /*next_patch*/) const {
    return [this](std::uint32_t index) -> const AncestorNode& { return nodes[index]; };
  }
};

/// Few splits have few parents, which need no prefetch. Each read prefetches one later code, which hides more
/// latency than a burst of prefetches for each window.
struct CodedNodes {
  std::span<const AncestorNode> nodes;
  std::span<const std::uint16_t> codes;
  std::span<const OriginTable::Origin> origins;

  void prefetch_window(std::span<std::uint32_t> /*indexes*/) const {}
  auto make_reader(const std::uint32_t* next_patch) const {
    return [this, later = next_patch + kLookaheadCount](std::uint32_t index) mutable -> AncestorNode {
      __builtin_prefetch(&codes[*later++]);
      const std::uint16_t code = codes[index];
      if (code == OriginTable::kNoCode) [[unlikely]]
        return {index, nodes[index].birth, nodes[index].parent_index};
      return {index, origins[code].birth, origins[code].parent};
    };
  }
};

void hash_rows(const SignaturePiece& piece, SymbolWeights& weights, HashConsumer consume) {
  const auto hash_with = [&]<typename Nodes>(Nodes nodes) HWY_ATTR {
    const bool is_narrow = piece.rows.symbol_count <= kSymbolsPerMask;
    (is_narrow ? hash_windows<true, Nodes> : hash_windows<false, Nodes>)(piece, nodes, weights, consume);
  };
  if (const OriginTable* table = piece.targets.origins) {
    hash_with(CodedNodes{piece.targets.nodes, table->get_codes(), table->get_origins()});
  } else {
    hash_with(PlainNodes{piece.targets.nodes});
  }
}

}  // namespace dfamin::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::verify {

HWY_EXPORT(hash_rows);

void hash_dense_rows(const SignaturePiece& piece, SymbolWeights& weights, HashConsumer consume) {
  HWY_DYNAMIC_DISPATCH(hash_rows)(piece, weights, consume);
}

}  // namespace dfamin::verify
#endif
