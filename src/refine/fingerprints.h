#pragma once

#include <vector>

#include "base/hash.h"
#include "refine/bitmap.h"
#include "refine/blocks.h"
#include "refine/edge_index.h"

namespace dfamin {

/// The fingerprints of one round: for each state, the sum of weight(symbol) * hash(block) modulo 2^128 over
/// its transitions into states that just got a new block. The members of a block agreed on all targets one
/// round ago, so these changes alone decide the split.
///
/// The sum is linear, which saves work twice. A set of symbols has one weight, the sum of its symbols'
/// weights. And a run of positions takes two additions to a difference array, whatever its length.
class Fingerprints {
 public:
  /// `indexes` cover the chunks of `shard` and outlive this object. No state is tracked at first.
  Fingerprints(const Shard& shard, std::span<const EdgeIndex> indexes, std::uint32_t seed);

  void track_state(LocalIndex index) { is_tracked_.set_bit(positions_[index]); }
  void untrack_state(LocalIndex index) { is_tracked_.clear_bit(positions_[index]); }

  /// Adds each change to the predecessors of its state. A state changes at most once in a round.
  void add_changes(std::span<const Change> changes);

  /// Adds a hash of `value` to the fingerprint of one state: its label or its jump value.
  void add_value(LocalIndex index, std::uint64_t value);

  /// Calls `visit(index, fingerprint)` for each tracked state whose fingerprint is not 0, and resets all
  /// fingerprints. States with similar rows, which often have equal fingerprints, are visited consecutively.
  template <typename Visit>
  void drain_states(Visit visit) {
    Uint128 fingerprint = 0;
    std::size_t run_start = 0;
    is_marked_.drain_bits([&](std::size_t position) {
      if (fingerprint != 0) {
        is_tracked_.for_each_set_bit(run_start, position,
                                     [&](std::size_t member) { visit(local_indexes_[member], fingerprint); });
      }
      fingerprint += std::exchange(differences_[position], 0);
      run_start = position;
    });
  }

 private:
  struct WeightedIndex {
    const EdgeIndex* edges;
    std::size_t first_position;
    Buffer<Uint128> weights;  ///< By symbol set.
  };

  Uint128 hash_value(std::uint64_t value, std::uint64_t domain) const;
  void add_to_range(std::size_t position, std::size_t length, Uint128 term);
  void add_change_group(const WeightedIndex& index, std::span<const Change> changes);

  std::uint64_t seed_;
  std::vector<WeightedIndex> indexes_;
  Buffer<LocalIndex> local_indexes_;  ///< By position.
  Buffer<StateId> positions_;         ///< By local index.
  Buffer<Uint128> differences_;       ///< The fingerprint of each position minus that of the one before.
  SparseBitmap is_marked_;            ///< The elements of `differences_` that were written.
  Bitmap is_tracked_;                 ///< By position.
};

}  // namespace dfamin
