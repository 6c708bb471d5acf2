#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <span>

#include "base/buffer.h"

namespace dfamin {

using StateId = std::uint32_t;
/// A state or a count of states outside rows: in shapes, ranges, job records and the API.
using StateNumber = StateId;
using Label = std::uint32_t;

inline constexpr StateId kNoState = std::numeric_limits<StateId>::max();
inline constexpr StateId kMaxStateCount = kNoState - 1;
/// Greater than every state and every state count.
inline constexpr StateNumber kStateNumberLimit = kNoState;
inline constexpr std::uint32_t kMaxSymbolCount = 4096;

/// The header fields that all parts of an automaton share.
struct Shape {
  StateId state_count = 0;
  std::uint32_t symbol_count = 0;
  StateId start_state = 0;

  bool operator==(const Shape&) const = default;
};

inline constexpr unsigned kMaxChunkBits = 12;

/// A chunk is an aligned range of 2^chunk_bits states: the unit of placement and of compression. It has
/// 4,096 states, or fewer if that would leave under 64 chunks or exceed 2^20 transitions.
constexpr unsigned get_chunk_bits(const Shape& shape) {
  const int state_limit = static_cast<int>(std::bit_width(shape.state_count)) - 7;
  const int transition_limit = 20 - static_cast<int>(std::bit_width(shape.symbol_count - 1));
  return std::clamp(std::min(state_limit, transition_limit), 1, int{kMaxChunkBits});
}

/// The uncompressed rows of consecutive states.
struct DenseRows {
  std::uint32_t symbol_count = 0;
  Buffer<Label> labels;     ///< One per row.
  Buffer<StateId> targets;  ///< `symbol_count` per row.

  std::size_t get_row_count() const { return labels.size(); }
  std::span<const StateId> get_row(std::size_t row) const {
    return {targets.data() + row * symbol_count, symbol_count};
  }
  std::span<StateId> get_row(std::size_t row) { return {targets.data() + row * symbol_count, symbol_count}; }
  /// Covers the first 64 targets. The processor's own prefetcher follows a longer row.
  void prefetch_row(std::size_t row) const {
    constexpr std::uint32_t kTargetsPerLine = 16;
    for (std::uint32_t symbol = 0; symbol <= 4 * kTargetsPerLine; symbol += kTargetsPerLine)
      __builtin_prefetch(&get_row(row)[std::min(symbol, symbol_count - 1)]);
  }
  DenseRows copy_rows(std::size_t first_row, std::size_t row_count) const {
    return {symbol_count, Buffer<Label>(std::span(labels).subspan(first_row, row_count)),
            Buffer<StateId>(std::span(targets).subspan(first_row * symbol_count, row_count * symbol_count))};
  }
  /// Returns rows as in a table part: each is a label and `symbol_count` targets.
  Buffer<std::uint32_t> copy_table(std::size_t first_row, std::size_t row_count) const {
    Buffer<std::uint32_t> table(row_count * (1 + symbol_count));
    std::uint32_t* word = table.data();
    for (std::size_t row = first_row; row < first_row + row_count; ++row) {
      *word++ = labels[row];
      word = std::copy_n(get_row(row).data(), symbol_count, word);
    }
    return table;
  }
  /// New labels and targets are uninitialized.
  void resize_rows(std::size_t row_count, std::uint32_t new_symbol_count) {
    symbol_count = new_symbol_count;
    labels.resize(row_count);
    targets.resize(row_count * symbol_count);
  }
  bool operator==(const DenseRows&) const = default;
};

/// A whole automaton in memory, for text formats and tests.
struct Automaton {
  Shape shape;
  DenseRows rows;

  bool operator==(const Automaton&) const = default;
};

}  // namespace dfamin
