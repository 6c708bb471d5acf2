#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <span>

#include "base/buffer.h"
#include "base/narrowing.h"

namespace dfamin {

/// A state or a count of states outside rows: in shapes, ranges, job records and the API.
using StateNumber = std::uint64_t;
using Label = std::uint32_t;
/// A number of states of one rank, and an offset within a chunk or a piece. rows/ids.h has the other types.
using LocalCount = std::uint32_t;
using RowOffset = std::uint32_t;

/// The bits of a state in rows, files and the engine.
enum class IdWidth : std::uint8_t { k32 = 32, k64 = 64 };

constexpr std::size_t get_id_bytes(IdWidth width) { return static_cast<std::size_t>(width) / 8; }

constexpr StateNumber get_max_state_count(IdWidth width) {
  return width == IdWidth::k32 ? UINT32_MAX - 1 : StateNumber{1} << 40;
}

/// Returns the narrowest width for an automaton of `state_count` states, but at least `min_width`.
constexpr IdWidth get_id_width(StateNumber state_count, IdWidth min_width = IdWidth::k32) {
  return state_count <= get_max_state_count(IdWidth::k32) ? min_width : IdWidth::k64;
}

/// Greater than every state and every state count. Releases before 0.5.0 read only its low 32 bits.
inline constexpr StateNumber kStateNumberLimit = 2 * get_max_state_count(IdWidth::k64) - 1;
inline constexpr std::uint32_t kMaxSymbolCount = 4096;

/// The header fields that all parts of an automaton share.
struct Shape {
  StateNumber state_count = 0;
  std::uint32_t symbol_count = 0;
  StateNumber start_state = 0;

  bool operator==(const Shape&) const = default;
};

struct StateRange {
  StateNumber first_state = 0;
  StateNumber row_count = 0;

  StateNumber get_end_state() const { return first_state + row_count; }
  bool contains_state(StateNumber state) const { return state - first_state < row_count; }
  bool operator==(const StateRange&) const = default;
};

/// The bytes of a label and `symbol_count` targets.
constexpr std::size_t get_table_row_size(std::uint32_t symbol_count, IdWidth width) {
  return sizeof(Label) + symbol_count * get_id_bytes(width);
}

inline constexpr unsigned kMaxChunkBits = 15;

/// Returns the most bits, up to `max_bits`, that leave 2^`count_bits` chunks of at most 2^`transition_bits`
/// transitions. Returns at least 1.
constexpr unsigned fit_chunk_bits(const Shape& shape, int max_bits, int count_bits, int transition_bits) {
  const int state_limit = static_cast<int>(std::bit_width(shape.state_count)) - 1 - count_bits;
  const int transition_limit = transition_bits - static_cast<int>(std::bit_width(shape.symbol_count - 1));
  return std::clamp(std::min(state_limit, transition_limit), 1, max_bits);
}

/// The chunks of releases before 0.5.0. Each is within a chunk of get_chunk_bits.
constexpr unsigned get_legacy_chunk_bits(const Shape& shape) { return fit_chunk_bits(shape, 12, 6, 20); }

/// A chunk is an aligned range of 2^chunk_bits states: the unit of placement and of compression. It has up to
/// 4,096 states if that leaves 64 chunks, and up to 32,768 if that leaves 512. It has at most 2^21
/// transitions.
constexpr unsigned get_chunk_bits(const Shape& shape) {
  return std::max(get_legacy_chunk_bits(shape), fit_chunk_bits(shape, kMaxChunkBits, 9, 21));
}

/// Covers the first 64 targets. The processor's own prefetcher follows a longer row.
template <typename Id>
[[gnu::always_inline]] inline void prefetch_targets(const Id* targets, std::uint32_t symbol_count) {
  constexpr std::uint32_t kTargetsPerLine = 64 / sizeof(Id);
  for (std::uint32_t symbol = 0; symbol <= 64; symbol += kTargetsPerLine)
    __builtin_prefetch(targets + std::min(symbol, symbol_count - 1));
}

/// The uncompressed rows of consecutive states.
template <typename Id>
struct BasicDenseRows {
  std::uint32_t symbol_count = 0;
  Buffer<Label> labels;  ///< One per row.
  Buffer<Id> targets;    ///< `symbol_count` per row.

  std::size_t get_row_count() const { return labels.size(); }
  std::span<const Id> get_row(std::size_t row) const {
    return {targets.data() + row * symbol_count, symbol_count};
  }
  std::span<Id> get_row(std::size_t row) { return {targets.data() + row * symbol_count, symbol_count}; }
  [[gnu::always_inline]] void prefetch_row(std::size_t row) const {
    prefetch_targets(get_row(row).data(), symbol_count);
  }
  BasicDenseRows copy_rows(std::size_t first_row, std::size_t row_count) const {
    return {symbol_count, Buffer<Label>(std::span(labels).subspan(first_row, row_count)),
            Buffer<Id>(std::span(targets).subspan(first_row * symbol_count, row_count * symbol_count))};
  }
  /// Returns a label and `symbol_count` targets for each row.
  Buffer<Id> copy_table(std::size_t first_row, std::size_t row_count) const {
    Buffer<Id> table(row_count * (1 + symbol_count));
    Id* word = table.data();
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
  bool operator==(const BasicDenseRows&) const = default;
};

/// Requires that all targets fit `Id`.
template <typename Id, typename SourceId>
BasicDenseRows<Id> convert_rows(BasicDenseRows<SourceId> rows) {
  if constexpr (std::is_same_v<Id, SourceId>) {
    return rows;
  } else {
    Buffer<Id> targets(rows.targets.size());
    std::ranges::transform(rows.targets, targets.begin(),
                           [](SourceId target) { return static_cast<Id>(target); });
    return {rows.symbol_count, std::move(rows.labels), std::move(targets)};
  }
}

/// A whole automaton in memory, for text formats and tests.
template <typename Id>
struct BasicAutomaton {
  Shape shape;
  BasicDenseRows<Id> rows;

  bool operator==(const BasicAutomaton&) const = default;
};

using DenseRows32 = BasicDenseRows<std::uint32_t>;
using Automaton32 = BasicAutomaton<std::uint32_t>;

}  // namespace dfamin
