#include "grouping/row_table.h"

#include "grouping/transition_error.h"

namespace dfamin::grouping {

void RowTable::fill_rows(StateRange rows, std::span<const StoredPiece> pieces) {
  rows_ = rows;
  cells_.assign(rows.row_count * context_.shape.symbol_count, kMissing);
  repetition_counts_.clear();
  distinct_count_ = 0;
  targets_.assign(1, context_.shape.start_id);
  target_indexes_.clear();
  ShardPiece decoded;
  for (const StoredPiece& piece : pieces) {
    if (!numbering_.may_have_rows(piece, rows)) continue;
    decode_shard_piece(piece.read_bytes().bytes, context_.shape.symbol_count, decoded);
    add_piece(decoded);
  }
  if (!has_missing_transition() || context_.shape.allows_missing_transitions) return;
  const std::size_t index = std::ranges::find(cells_, kMissing) - cells_.begin();
  const auto symbol = static_cast<std::uint32_t>(index % context_.shape.symbol_count);
  throw TransitionError(get_source(index), symbol,
                        describe_missing_transition(get_source(index), symbol, /*missing_count=*/0));
}

void RowTable::add_piece(const ShardPiece& piece) {
  constexpr std::size_t kPrefetchDistance = 16;
  const auto [first, end] = numbering_.select_sources(piece.sources, rows_);
  numbering_.get_row_index().find_indexes(std::span(piece.sources).subspan(first, end - first), source_rows_);
  for (std::uint32_t& row : source_rows_) row = require_row(row) - rows_.first_state;
  entries_.resize(piece.symbols.size());
  std::ranges::transform(piece.symbols, entries_.begin(), [](std::uint32_t symbol) {
    return Entry{symbol, kMissing};
  });

  const std::size_t symbol_count = context_.shape.symbol_count;
  std::uint32_t* const cells = cells_.data();
  Entry* const entries = entries_.data();
  const std::uint16_t* const codes = piece.codes.data();
  for (std::size_t index = first; index < end; ++index) {
    const std::size_t ahead = std::min(index + kPrefetchDistance, end - 1);
    __builtin_prefetch(
        &cells[source_rows_[ahead - first] * symbol_count + entries[codes[piece.run_ends[ahead] - 1]].symbol],
        /*rw=*/1);
    const std::size_t row_offset = source_rows_[index - first] * symbol_count;
    auto [offset, run_end] = piece.get_run(index);
    distinct_count_ += run_end - offset;
    for (; offset < run_end; ++offset) {
      Entry& entry = entries[codes[offset]];
      if (entry.cell == kMissing) entry.cell = find_or_add_target(piece.targets[codes[offset]]);
      if (std::uint32_t& cell = cells[row_offset + entry.symbol]; cell == kMissing) [[likely]] {
        cell = entry.cell;
      } else {
        repeat_transition(row_offset + entry.symbol, entry.cell);
      }
    }
  }
}

std::uint32_t RowTable::find_or_add_target(UserId id) {
  const auto [entry, is_new] = target_indexes_.try_emplace(id, targets_.size());
  if (is_new) targets_.push_back(id);
  return entry->second;
}

void RowTable::repeat_transition(std::size_t cell_index, std::uint32_t cell) {
  if (cells_[cell_index] != cell) {
    const auto symbol = static_cast<std::uint32_t>(cell_index % context_.shape.symbol_count);
    throw TransitionError(
        get_source(cell_index), symbol,
        describe_conflict({get_source(cell_index), symbol, targets_[cell]}, targets_[cells_[cell_index]]));
  }
  if (repetition_counts_.empty()) repetition_counts_.assign(cells_.size(), 0);
  ++repetition_counts_[cell_index];
  --distinct_count_;
}

UserId RowTable::get_source(std::size_t cell_index) const {
  return numbering_.get_ids()[rows_.first_state + cell_index / context_.shape.symbol_count];
}

}  // namespace dfamin::grouping
