#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "base/hash.h"
#include "refine/index/edge_index.h"
#include "refine/options.h"
#include "refine/partition.h"

namespace dfamin {

/// The leading 96 bits of the fingerprint of one state.
struct StateFingerprint {
  std::uint64_t high;
  std::uint32_t low;
  Position position;
};

/// The fingerprints of one round: for each state, the sum of weight(symbol) * child index modulo 2^128 over
/// its transitions into states that just got a new block. The members of a block agreed on the blocks of all
/// targets one round ago, so those indexes alone decide the split. With random weights, the leading 96 bits
/// are a strongly universal hash of them (multilinear hashing).
///
/// The sum is linear, which saves work twice. A set of symbols has one weight, the sum of its symbols'
/// weights. And a run of positions takes two additions to a difference array, whatever its length.
class Fingerprints {
 public:
  static constexpr std::size_t kMaxBatchSize = 256;
  using Visitor = absl::FunctionRef<void(std::span<const StateFingerprint>)>;

  /// Only the `tracked_states` get fingerprints. They outlive this object.
  Fingerprints(const Shard& shard, const RefineOptions& options, const SplittableStates& tracked_states);

  /// Called once. `indexes` have their entries, cover the chunks of the shard and outlive this object.
  void attach_indexes(std::span<const EdgeIndex> indexes);

  /// Adds each of PendingMessages::child_changes to the predecessors of its state. A state changes at most
  /// once in a round. Requires attach_indexes, unless there are no changes.
  void add_changes(std::span<const Change> changes);

  /// Adds the changes of all targets of one state: for each symbol the target's child index, or 0.
  void add_row(Position position, std::span<const BlockId> new_blocks);

  /// Adds a jump value, or a trace hash and a label, to the fingerprint of one state. Zeros have no effect.
  void add_value(Position position, std::uint64_t value, Label label = 0);

  /// Calls `visit` with the tracked states whose fingerprint is not 0, in batches and in ascending order, and
  /// resets all fingerprints. States with similar rows, which often have equal fingerprints, are adjacent.
  void drain_states(Visitor visit);

 private:
  struct ChangedRun {
    std::uint32_t first;
    std::uint32_t end;
    std::uint32_t symbol_set;
    BlockId block;
  };

  void add_index_changes(const EdgeIndex& edges, std::uint32_t first_position, const Uint128* weights,
                         std::span<const Change> changes);
  ChangedRun* remove_untracked_runs(std::span<ChangedRun> batch) const;
  template <bool kMarksPositions>
  void add_runs(std::span<const ChangedRun> batch, const Uint128* weights);
  void add_to_state(std::uint32_t position, Uint128 term);
  bool is_dense() const;
  void drain_marked_positions(Visitor visit);
  void drain_all_positions(Visitor visit);

  std::span<const EdgeIndex> indexes_;
  Buffer<Uint128> symbol_weights_;  ///< Followed by those for the two halves of a value, and a label.
  Buffer<Uint128> set_weights_;     ///< For the symbol sets of each index.
  Buffer<Uint128> differences_;     ///< The fingerprint of each position minus that of the one before.
  const SplittableStates& tracked_states_;
  /// Unless is_dense, includes the positions whose difference is not 0. May have repetitions.
  Buffer<std::uint32_t> marks_;
};

}  // namespace dfamin
