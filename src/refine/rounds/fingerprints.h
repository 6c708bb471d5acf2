#pragma once

#include <absl/functional/function_ref.h>

#include "base/hash.h"
#include "refine/index/edge_index.h"
#include "refine/options.h"
#include "refine/rounds/splittable_states.h"
#include "refine/rounds/state_changes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The leading 96 bits of the fingerprint of one state.
struct StateFingerprint {
  static StateFingerprint truncate_sum(Uint128 sum, std::size_t position) {
    return {static_cast<std::uint64_t>(sum >> 64), get_low_bits(static_cast<std::uint64_t>(sum >> 32)),
            Position(position)};
  }

  std::uint64_t high;
  std::uint32_t low;
  Position position;
};

/// The fingerprints of one round: for each state, the sum of coefficient(symbol) * value modulo 2^128 over
/// its transitions into states that just changed. The members of a block agreed on the blocks of all targets
/// one round ago, so those values alone decide the split. With random coefficients, the leading bits are an
/// almost universal hash of them (multilinear hashing).
///
/// The sum is linear, which saves work twice. A set of symbols has one coefficient, the sum of those of its
/// symbols. And a run of positions takes two additions to a difference array, whatever its length.
class Fingerprints {
 public:
  static constexpr std::size_t kMaxBatchSize = 256;
  using Visitor = absl::FunctionRef<void(std::span<const StateFingerprint>)>;

  /// Only the `tracked_states` get fingerprints. They outlive this object.
  Fingerprints(const Shard& shard, const RefineOptions& options, const SplittableStates& tracked_states);

  /// Called once. `indexes` have their entries, cover the chunks of the shard and outlive this object.
  void attach_indexes(std::span<const EdgeIndex> indexes);

  /// Adds the value of each of `changes` to the predecessors of its state. A state changes at most once in a
  /// round. Requires attach_indexes, unless there are no changes.
  void add_changes(std::span<const ChildChange> changes);

  /// Adds the changes of all targets of one state: for each symbol the target's child index, or 0.
  void add_row(Position position, std::span<const StateId> child_indexes);

  /// Adds a jump value to the fingerprint of one state. 0 has no effect.
  void add_value(Position position, std::uint64_t value);

  /// Returns the fingerprint of round 0, which is 0 if `label` is.
  Uint128 hash_label(Label label) const;

  /// Calls `visit` with the tracked states whose fingerprint is not 0, in batches and in ascending order, and
  /// resets all fingerprints.
  void drain_states(Visitor visit);

  /// Frees up to 16 bytes a state until the next addition or drain_states.
  void release_memory();

 private:
  struct ChangedRun {
    std::uint32_t first;
    std::uint32_t end;
    const Uint128* coefficient;
    std::uint64_t value;
  };
  class StateBatch;

  std::span<ChangedRun> remove_untracked_runs(std::span<ChangedRun> runs) const;
  void add_runs(std::span<ChangedRun> runs);
  template <bool kMarksPositions>
  void add_terms(std::span<const ChangedRun> runs);
  void add_to_state(std::uint32_t position, Uint128 term);
  void allocate_differences();
  bool is_dense() const;
  void drain_marked_positions(StateBatch& batch);
  void drain_all_positions(StateBatch& batch);

  std::size_t position_count_;  ///< With padding to whole words of a Bitmap.
  const SplittableStates& tracked_states_;
  std::span<const EdgeIndex> indexes_;
  Buffer<Uint128> symbol_coefficients_;  ///< Followed by those for a label, and the two halves of a value.
  Buffer<Uint128> set_coefficients_;     ///< For the symbol sets of each index.
  /// The fingerprint of each position minus that of the one before. After release_memory, only those of
  /// `marks_`.
  Buffer<Uint128> differences_;
  /// Unless is_dense, includes the positions whose difference is not 0. May have repetitions.
  Buffer<std::uint32_t> marks_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
