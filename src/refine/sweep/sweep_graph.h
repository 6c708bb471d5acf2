#pragma once

#include "refine/input_rows.h"
#include "refine/sweep/ghosts.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A list of slots for each row of a chunk.
struct RowTargets {
  std::span<const Slot> get_targets(std::size_t row) const {
    return {slots.data() + offsets[row], slots.data() + offsets[row + 1]};
  }

  Buffer<std::uint32_t> offsets;  ///< By row, and then the size of `slots`.
  Buffer<Slot> slots;
};

/// The rows of one rank, with slots as targets. A *sweep* calls one of the operations for each chunk of the
/// shard, at a cost proportional to the patches. No result depends on how the input was packed.
///
/// The graph knows nothing of reachability: it has the rows of all states, and unreachable predecessors count
/// like others. No reachable state has an unreachable target, so a caller only ignores those rows.
///
/// If memory is short, the rows are in a scratch file, and the operations throw ScratchError. They take any
/// chunks of the shard in any order. Each returns an element for each row of `chunk`, which is valid until
/// the next operation.
class SweepGraph {
 public:
  /// Collective. `shard` must outlive the graph.
  SweepGraph(const Shard& shard, InputRows& input);

  const Ghosts& get_ghosts() const;
  Slot get_slot_count() const { return get_ghosts().get_slot_count(); }

  /// Returns the sums of `coefficients[symbol] * values[target]` over all symbols. `Sum` is std::uint64_t or
  /// Uint128, and wraps around.
  template <typename Sum, std::unsigned_integral Value>
  std::span<const Sum> sum_rows(const Chunk& chunk, std::span<const Sum> coefficients,
                                std::span<const Value> values) const;

  /// Returns the targets on `symbol`.
  std::span<const Slot> find_targets(const Chunk& chunk, std::uint32_t symbol) const;

  /// Returns the distinct targets for which `is_selected(slot)` holds. Their order within a row is arbitrary.
  const RowTargets& list_targets(const Chunk& chunk, std::predicate<Slot> auto is_selected) const;

  /// Returns the masks of the 64 symbols from `first_symbol` on for whose targets `is_selected(slot)` holds.
  /// `first_symbol` is a multiple of 64.
  std::span<const SymbolMask> mask_symbols(const Chunk& chunk, std::uint32_t first_symbol,
                                           std::predicate<Slot> auto is_selected) const;

  /// Returns for each slot the number of this rank's states with a transition into it, which includes a state
  /// with a loop. Ghosts::reduce_values gives the owners the totals.
  Buffer<std::uint32_t> count_predecessors() const;

  /// Calls `visit(rows)` with the parts of `chunk`, in ascending order.
  void for_each_part(const Chunk& chunk, absl::FunctionRef<void(const DeltaRows&)> visit) const;

  std::uint64_t get_memory_bytes() const;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
