#pragma once

#include "refine/input_rows.h"
#include "refine/sweep/ghosts.h"
#include "refine/sweep/row_sums.h"
#include "refine/sweep/target_lists.h"
#include "refine/sweep/target_pages.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The rows of one rank, with slots as targets. A *sweep* calls one of the operations for each chunk of the
/// shard, at a cost proportional to the patches. No result depends on how the input was packed.
///
/// The graph knows nothing of reachability: it has the rows of all states, and unreachable predecessors count
/// like others. No reachable state has an unreachable target, so a caller only ignores those rows.
///
/// If memory is short, the rows are in a scratch file, and the operations throw ScratchError. They take any
/// chunks of the shard in any order. Each returns an element for each row of `chunk`, which is valid until
/// the next call of the same operation.
class SweepGraph {
 public:
  /// Collective: one exchange. `shard` must outlive the graph.
  SweepGraph(const Shard& shard, InputRows& input);

  const Ghosts& get_ghosts() const { return ghosts_; }
  Slot get_slot_count() const { return ghosts_.get_slot_count(); }

  /// Returns the sums of `coefficients[symbol] * values[target]` over all symbols. They wrap around.
  template <std::unsigned_integral Value>
  std::span<const std::uint64_t> sum_rows(const Chunk& chunk, std::span<const std::uint64_t> coefficients,
                                          std::span<const Value> values) const {
    std::span<const std::uint64_t> sums;
    for_each_part(chunk,
                  [&](const DeltaRows& rows) { sums = summer_.sum_part(rows, coefficients, values.data()); });
    return sums;
  }

  /// Returns a bit for each of Shard::chunks. If it is clear, the value of each target of that chunk is 0.
  template <std::unsigned_integral Value>
  Bitmap find_affected_chunks(std::span<const Value> values) const {
    return target_pages_.find_affected_chunks(values);
  }

  /// Returns the targets on `symbol`.
  std::span<const Slot> find_targets(const Chunk& chunk, std::uint32_t symbol) const;

  /// Returns the distinct targets for which `is_selected(slot)` holds. Their order within a row is arbitrary.
  const RowTargets& list_targets(const Chunk& chunk, std::predicate<Slot> auto is_selected) const {
    for_each_part(chunk, [&](const DeltaRows& rows) {
      select_slots(rows, is_selected);
      lister_.list_part(rows, shard_.shape.symbol_count, /*is_row_listed=*/{});
    });
    return lister_.lists;
  }

  /// Calls `visit(row, target)` for the distinct targets of the rows that `is_selected(row, reference)`
  /// accepts, by ascending row. A row without a reference is passed as its own. Invalidates the result of
  /// list_targets.
  void for_each_target(const Chunk& chunk, std::predicate<RowOffset, RowOffset> auto is_selected,
                       auto visit) const {
    const Buffer<std::uint16_t> references = list_references(chunk);
    Buffer<RowOffset> rows(chunk.state_count);
    std::size_t count = 0;
    for (RowOffset row = 0; row < references.size(); ++row) {
      rows[count] = row;
      count += is_selected(row, references[row]) ? 1 : 0;
    }
    if (count == 0) return;
    rows.resize(count);
    const RowTargets& lists = list_rows(chunk, references, rows);
    for (const RowOffset row : rows) {
      for (const Slot target : lists.get_targets(row)) visit(row, target);
    }
  }

  /// Returns the masks of the 64 symbols from `first_symbol` on for whose targets `is_selected(slot)` holds.
  /// `first_symbol` is a multiple of 64.
  std::span<const SymbolMask> mask_symbols(const Chunk& chunk, std::uint32_t first_symbol,
                                           std::predicate<Slot> auto is_selected) const {
    masks_.resize(1 + chunk.state_count);
    masks_[0] = is_selected(Slot{0}) ? get_full_mask(shard_.shape.symbol_count - first_symbol) : 0;
    for_each_part(chunk, [&](const DeltaRows& rows) {
      select_slots(rows, is_selected);
      mask_selected_symbols(rows, first_symbol);
    });
    return std::span<const SymbolMask>(masks_).subspan(1);
  }

  /// Returns for each slot the number of this rank's states with a transition into it, which includes a state
  /// with a loop. Ghosts::reduce_values gives the owners the totals.
  Buffer<std::uint32_t> count_predecessors() const;

  /// Calls `visit(rows)` with the parts of `chunk`, in ascending order.
  void for_each_part(const Chunk& chunk, absl::FunctionRef<void(const DeltaRows&)> visit) const;

  /// Calls `visit(row, target)` for the patches of `chunk`, by ascending row. Each is a transition, and the
  /// first row with any target has it in a patch. The others depend on the packing.
  void for_each_patch(const Chunk& chunk, auto visit) const {
    for_each_part(chunk, [&](const DeltaRows& rows) {
      list_patch_rows(rows, patch_rows_);
      const std::uint16_t* row = patch_rows_.data();
      for (const Slot target : rows.targets) visit(RowOffset{*row++}, target);
    });
  }

  /// Frees the memory that list_targets, for_each_target and for_each_patch reuse.
  void release_lists() const {
    lister_ = {};
    patch_rows_ = {};
  }

  /// The size of the rows that are in memory, and of the ghosts.
  std::uint64_t get_memory_bytes() const {
    return row_memory_bytes_ + target_pages_.get_memory_bytes() + ghosts_.get_memory_bytes();
  }

 private:
  /// The bytes of DeltaRows, in one of two places.
  struct StoredPart {
    Bytes bytes;
    std::optional<ScratchRecord> record;
  };

  struct ScannedInput;

  SweepGraph(const Shard& shard, InputRows& input, ScannedInput&& scanned);

  void select_slots(const DeltaRows& rows, auto is_selected) const {
    const auto select_targets = [is_selected](std::span<const Slot> slots, Buffer<bool>& results) {
      results.resize(slots.size());
      std::ranges::transform(slots, results.begin(),
                             [is_selected](Slot slot) -> bool { return is_selected(slot); });
    };
    select_targets(rows.targets, lister_.is_target_selected);
    select_targets(rows.removed_targets, lister_.is_removal_selected);
  }

  const std::vector<StoredPart>& get_parts(const Chunk& chunk) const {
    return chunk_parts_[chunk.first_index >> shard_.chunk_bits];
  }
  /// The result is valid until the next call.
  DeltaRows read_part(const StoredPart& part) const;
  /// Returns the reference of each row, or the row itself.
  Buffer<std::uint16_t> list_references(const Chunk& chunk) const;
  /// Lists all targets of `rows`, and of those that they inherit from.
  const RowTargets& list_rows(const Chunk& chunk, std::span<const std::uint16_t> references,
                              std::span<const RowOffset> rows) const;
  void mask_selected_symbols(const DeltaRows& rows, std::uint32_t first_symbol) const;

  const Shard& shard_;
  Ghosts ghosts_;
  TargetPages target_pages_{ghosts_.get_slot_count()};
  std::vector<std::vector<StoredPart>> chunk_parts_;
  std::uint64_t row_memory_bytes_ = 0;

  // The memory that the operations reuse.
  mutable Bytes part_bytes_;
  mutable RowSummer summer_;
  mutable TargetLister lister_;
  mutable Buffer<std::uint16_t> patch_rows_;
  mutable Buffer<Slot> symbol_targets_;
  mutable Buffer<SymbolMask> masks_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
