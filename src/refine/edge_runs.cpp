#include "refine/edge_runs.h"

#include <array>

#include "refine/bitmap.h"

namespace dfamin {
namespace {

/// Returns the rows in the preorder of the forest in which the parent of a row is its reference.
Buffer<std::uint16_t> order_rows(std::span<const std::uint16_t> references) {
  const std::size_t row_count = references.size();
  Buffer<std::uint16_t> subtree_sizes(row_count, 1);
  for (std::size_t row = row_count; row-- > 0;) {
    if (references[row] != row) subtree_sizes[references[row]] += subtree_sizes[row];
  }
  Buffer<std::uint16_t> order(row_count);
  Buffer<std::uint16_t> next_child_positions(row_count);
  std::uint16_t next_root_position = 0;
  for (std::size_t row = 0; row < row_count; ++row) {
    std::uint16_t& position =
        references[row] == row ? next_root_position : next_child_positions[references[row]];
    order[position] = row;
    next_child_positions[row] = position + 1;
    position += subtree_sizes[row];
  }
  return order;
}

/// Tracks the open run of each of up to 64 consecutive symbols.
class RunTracker {
 public:
  RunTracker(std::uint32_t first_symbol, std::uint32_t width, std::uint16_t first_position,
             Buffer<EdgeRun>& runs)
      : first_symbol_(first_symbol), width_(width), runs_(runs) {
    first_positions_.fill(first_position);
  }

  /// Ends the runs of the symbols in `mask`, whose targets are in `targets`, before `position`. A row that
  /// `is_literal` has one patch per symbol, so looking for equal targets in it would be in vain.
  void close_runs(const StateId* targets, bool is_literal, SymbolMask mask, std::uint16_t position) {
    std::array<SymbolMask, kSymbolsPerMask> groups;
    std::uint32_t group_count = 0;
    if (is_literal || (mask & (mask - 1)) == 0) {
      for (SymbolMask rest = mask; rest != 0; rest &= rest - 1) groups[group_count++] = rest & -rest;
    } else {
      group_count = group_equal_values(targets, width_, mask, groups.data());
    }
    const std::size_t old_size = runs_.size();
    runs_.resize(old_size + kSymbolsPerMask);
    EdgeRun* run = runs_.data() + old_size;
    const auto emit_run = [&](SymbolMask symbols) {
      const int symbol = std::countr_zero(symbols);
      *run++ = {symbols, targets[symbol], first_symbol_, static_cast<std::uint16_t>(first_positions_[symbol]),
                position};
    };
    for (const SymbolMask group : std::span(groups).first(group_count)) {
      if ((group & (group - 1)) == 0 || (group & ~last_closed_) == 0) {
        emit_run(group);
        continue;
      }
      std::array<SymbolMask, kSymbolsPerMask> parts;
      const std::uint32_t part_count =
          group_equal_values(first_positions_.data(), width_, group, parts.data());
      std::for_each_n(parts.begin(), part_count, emit_run);
    }
    runs_.resize(run - runs_.data());
    for_each_bit(mask, 0, [&](std::size_t symbol) { first_positions_[symbol] = position; });
    last_closed_ = mask;
  }

 private:
  std::uint16_t first_symbol_;
  std::uint32_t width_;
  Buffer<EdgeRun>& runs_;
  std::array<StateId, kSymbolsPerMask> first_positions_{};
  SymbolMask last_closed_ = 0;  ///< Symbols whose runs are known to start at the same position.
};

void find_piece_runs(const PackedRows& packed, const DenseRows& rows, std::span<const std::uint16_t> order,
                     std::uint16_t first_position, Buffer<EdgeRun>& runs) {
  const auto is_literal = [&](std::size_t row) {
    return packed.patch_offsets[row + 1] - packed.patch_offsets[row] == rows.symbol_count;
  };
  for (std::uint32_t first_symbol = 0; first_symbol < rows.symbol_count; first_symbol += kSymbolsPerMask) {
    const std::uint32_t width = std::min(kSymbolsPerMask, rows.symbol_count - first_symbol);
    RunTracker tracker(first_symbol, width, first_position, runs);
    const StateId* previous = &rows.get_row(order[0])[first_symbol];
    for (std::size_t index = 1; index < order.size(); ++index) {
      const StateId* current = &rows.get_row(order[index])[first_symbol];
      const SymbolMask differences = find_differences(previous, current, width);
      if (differences != 0)
        tracker.close_runs(previous, is_literal(order[index - 1]), differences, first_position + index);
      previous = current;
    }
    tracker.close_runs(previous, is_literal(order.back()), ~SymbolMask{0} >> (kSymbolsPerMask - width),
                       first_position + order.size());
  }
}

}  // namespace

void find_edge_runs(InputRows& input, const Chunk& chunk, Buffer<std::uint16_t>& row_order,
                    Buffer<EdgeRun>& runs) {
  runs.clear();
  DenseRows rows;
  input.for_each_piece(chunk, [&](StateId first_state, const PackedRows& packed) {
    const auto piece_offset = static_cast<std::uint16_t>(first_state - chunk.first_state);
    const Buffer<std::uint16_t> order = order_rows(packed.references);
    for (const std::uint16_t row : order) row_order.push_back(piece_offset + row);
    unpack_rows(packed, rows);
    find_piece_runs(packed, rows, order, piece_offset, runs);
  });
}

}  // namespace dfamin
