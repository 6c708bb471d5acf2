#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "base/hash.h"
#include "refine/bitmap.h"
#include "refine/blocks.h"
#include "refine/edge_index.h"

namespace dfamin {

/// The leading 96 bits of the fingerprint of one state.
struct StateFingerprint {
  std::uint64_t high;
  std::uint32_t low;
  Position position;
};

/// The fingerprints of one round: for each state, the sum of weight(symbol) * block modulo 2^128 over its
/// transitions into states that just got a new block. The members of a block agreed on all targets one round
/// ago, so these changes alone decide the split. With random weights, the leading 96 bits are a strongly
/// universal hash of those blocks (multilinear hashing).
///
/// The sum is linear, which saves work twice. A set of symbols has one weight, the sum of its symbols'
/// weights. And a run of positions takes two additions to a difference array, whatever its length.
///
/// Terms are first appended to one bin per region of positions. The regions are then summed one at a time, in
/// a difference array that stays in the cache.
class Fingerprints {
 public:
  /// No state is tracked at first.
  Fingerprints(const Shard& shard, std::uint32_t seed);

  /// Called once. `indexes` have their entries, cover the chunks of the shard and outlive this object.
  void attach_indexes(std::span<const EdgeIndex> indexes);

  void track_state(Position position) { is_tracked_.set_bit(position); }
  void untrack_state(Position position) { is_tracked_.clear_bit(position); }

  /// Adds each change to the predecessors of its state. A state changes at most once in a round. Requires
  /// attach_indexes, unless there are no changes.
  void add_changes(std::span<const Change> changes);

  /// Adds the changes of all targets of one state: for each symbol the target's new block, or 0.
  void add_row(Position position, std::span<const BlockId> new_blocks);

  /// Adds a label or a jump value to the fingerprint of one state. A `value` of 0 has no effect.
  void add_value(Position position, std::uint64_t value);

  /// Calls `visit` with the tracked states whose fingerprint is not 0, in batches and in ascending order, and
  /// resets all fingerprints. States with similar rows, which often have equal fingerprints, are adjacent.
  void drain_states(absl::FunctionRef<void(std::span<const StateFingerprint>)> visit);

 private:
  /// Adds `weights_[weight_index] * factor` to the positions [begin, end) of a region.
  struct Term {
    std::uint32_t factor;
    std::uint32_t weight_index;
    std::uint16_t begin;
    std::uint16_t end;
  };

  struct ChangedEntry {
    EdgeIndex::Entry entry;
    BlockId block;
  };

  template <typename Visit>
  void find_changed_entries(const EdgeIndex& edges, Position first_position, std::span<const Change> changes,
                            Visit visit) const;
  void add_term(Position position, std::uint32_t length, std::uint32_t weight_index, std::uint32_t factor);
  Uint128* get_spilled_differences(std::size_t region);
  void move_bin_to_differences(std::size_t region, Uint128* differences);
  void spill_bin(std::size_t region);
  void drain_sparse_region(std::size_t region);
  void drain_dense_region(std::size_t region, Uint128* differences);

  std::span<const EdgeIndex> indexes_;
  Buffer<Uint128> symbol_weights_;
  Buffer<Uint128> weights_;  ///< For the two halves of a value, then for the symbol sets of each index.
  Bitmap is_tracked_;
  unsigned region_bits_;
  std::vector<Buffer<Term>> bins_;
  /// By region: the differences of the terms that overflowed its bin, or empty.
  std::vector<Buffer<Uint128>> spilled_differences_;
  Buffer<std::uint32_t> used_regions_;  ///< May have repetitions.

  // For the region that is being summed:
  Buffer<Uint128> differences_;  ///< The fingerprint of each position minus that of the one before.
  Bitmap is_marked_;             ///< The elements of `differences_` that were written.
  Buffer<StateFingerprint> batch_;
};

}  // namespace dfamin
