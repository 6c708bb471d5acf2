#include "verify/shards/row_records.h"

#include "rows/row_digest.h"
#include "verify/failure_propagation.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

constexpr std::uint32_t kDeadSlot = 0;
/// With its entry in a hash map, its sort key, its messages and its reply.
constexpr std::uint64_t kBytesPerRequest = 112;

}  // namespace

void RowRecordHasher::add_piece(const Piece& piece, Buffer<Repetition> repetitions) {
  BatchPiece& added = pieces_.emplace_back(BatchPiece{codec_.decode_piece(piece), std::move(repetitions)});
  PackedRows& rows = added.set.rows;
  for (StateId& target : rows.patch_targets) {
    if (target == mapping_.id_count) {
      target = kDeadSlot;
      continue;
    }
    const auto [entry, is_new] = target_slots_.try_emplace(target, narrow_cast(targets_.size()));
    if (is_new) targets_.push_back(target);
    target = entry->second;
  }
  for (const StateId state : added.set.states) {
    if (state != mapping_.id_count) row_requests_.push_back({state, kHasRow});
  }
  for (const Label label : rows.labels) {
    if (label == 0) continue;
    if (label > mapping_.label_count) fail_check("label {} is not in the label table", label);
    if (label_slots_.try_emplace(label, narrow_cast(label_requests_.size())).second)
      label_requests_.push_back({label - 1, RuleSetTable::kNoRule});
  }
  add_repetitions(added);
  piece_bytes_ +=
      rows.patch_targets.size() * (sizeof(StateId) + 2) + added.repetitions.size() * sizeof(Repetition);
}

void RowRecordHasher::add_repetitions(const BatchPiece& piece) {
  const PackedRows& rows = piece.set.rows;
  // So no record counts a multiple of the prime times.
  if (std::ranges::adjacent_find(piece.repetitions, std::greater_equal(), &Repetition::get_key) !=
      piece.repetitions.end())
    fail_check("repetitions do not ascend");
  for (const Repetition& repetition : piece.repetitions) {
    const bool is_match = repetition.symbol == kMatchSymbol;
    if (repetition.row >= rows.get_row_count() ||
        (is_match ? rows.labels[repetition.row] == 0
                  : repetition.symbol >= rows.symbol_count || repetition.rule_id != 0))
      fail_check("a repetition names no record");
    if (is_match) label_requests_.push_back({rows.labels[repetition.row] - 1, repetition.rule_id});
  }
}

std::uint64_t RowRecordHasher::get_batch_bytes() const {
  return piece_bytes_ +
         kBytesPerRequest * (targets_.size() - 1 + row_requests_.size() + label_requests_.size());
}

std::uint64_t RowRecordHasher::hash_batch(std::uint64_t counter) {
  const std::size_t row_count = row_requests_.size();
  for (const StateId target : std::span(targets_).subspan(1)) row_requests_.push_back({target, kIsMentioned});
  row_requests_.append(std::exchange(empty_rows_, {}));
  const Buffer<UserId> ids = ids_.fetch_ids(row_requests_, counter);
  const Buffer<RecordHash> set_hashes = sets_.fetch_hashes(label_requests_);
  target_hashes_.assign(1, {});
  for (const UserId id : std::span(ids).subspan(row_count, targets_.size() - 1))
    target_hashes_.push_back(hasher_.hash_target(id));
  std::span source_ids = std::span(ids).first(row_count);
  for (const BatchPiece& piece : pieces_) hash_piece(piece, source_ids, set_hashes);

  pieces_.clear();
  piece_bytes_ = 0;
  targets_.resize(1);
  target_slots_.clear();
  row_requests_.clear();
  label_requests_.clear();
  label_slots_.clear();
  return counter;
}

void RowRecordHasher::expand_rows(const PackedRows& rows) {
  const std::size_t symbol_count = rows.symbol_count;
  RowSums dead_sums{.missing_count = symbol_count};
  for (std::size_t symbol = 0; symbol < symbol_count; ++symbol)
    dead_sums.checksum += hash_transition(symbol, targets_[kDeadSlot]);
  list_symbol_sets(rows, symbol_sets_);
  cells_.resize(rows.get_row_count() * symbol_count);
  row_sums_.resize(rows.get_row_count());
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    std::uint32_t* const cells = &cells_[row * symbol_count];
    const std::size_t reference = rows.references[row];
    RowSums sums = reference == row ? dead_sums : row_sums_[reference];
    if (reference == row) {
      std::fill_n(cells, symbol_count, kDeadSlot);
    } else {
      std::copy_n(&cells_[reference * symbol_count], symbol_count, cells);
    }
    for (std::uint32_t patch = rows.patch_offsets[row]; patch < rows.patch_offsets[row + 1]; ++patch) {
      const std::uint32_t slot = narrow_cast(rows.patch_targets[patch]);
      const SymbolSet& set = symbol_sets_[rows.patch_symbols[patch]];
      for (SymbolMask mask = set.mask; mask != 0; mask &= mask - 1) {
        const std::size_t symbol = set.first_symbol + std::countr_zero(mask);
        const std::uint32_t old_slot = std::exchange(cells[symbol], slot);
        sums.hash += hasher_.hash_symbol(symbol) * (target_hashes_[slot] - target_hashes_[old_slot]);
        sums.checksum +=
            hash_transition(symbol, targets_[slot]) - hash_transition(symbol, targets_[old_slot]);
        sums.missing_count += static_cast<std::uint64_t>(slot == kDeadSlot) - (old_slot == kDeadSlot ? 1 : 0);
      }
    }
    row_sums_[row] = sums;
  }
}

void RowRecordHasher::hash_piece(const BatchPiece& piece, std::span<const UserId>& source_ids,
                                 std::span<const RecordHash> set_hashes) {
  const PackedRows& rows = piece.set.rows;
  expand_rows(rows);
  const Repetition* repetition = piece.repetitions.begin();
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    const StateId state = piece.set.states[row];
    const Label label = rows.labels[row];
    auto [hash, checksum, missing_count] = row_sums_[row];
    totals_.checksum += get_checksum_factor(state) * (hash_label(label) + checksum);
    if (label != 0) hash += set_hashes[label_slots_.at(label)];
    for (; repetition != piece.repetitions.end() && repetition->row == row; ++repetition) {
      const std::uint32_t symbol = repetition->symbol;
      hash += RecordHash::make_constant(repetition->count) *
              (symbol == kMatchSymbol
                   ? hasher_.hash_rule(repetition->rule_id)
                   : hasher_.hash_symbol(symbol) * target_hashes_[cells_[row * rows.symbol_count + symbol]]);
    }
    const bool is_empty = label == 0 && missing_count == rows.symbol_count;
    if (state == mapping_.id_count) {
      if (!is_empty) fail_check("the dead state has a label, or a transition to another state");
      ++totals_.dead_row_count;
      continue;
    }
    if (is_empty) empty_rows_.push_back({state, kHasEmptyRow});
    totals_.incomplete_row_count += missing_count > 0 ? 1 : 0;
    totals_.hash += hasher_.hash_source(source_ids[0]) * hash;
    source_ids = source_ids.subspan(1);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
