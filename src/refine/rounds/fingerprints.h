#pragma once

#include <absl/functional/function_ref.h>

#include "base/hash.h"
#include "refine/index/edge_index.h"
#include "refine/rounds/splittable_states.h"
#include "refine/rounds/state_changes.h"
#include "refine/rounds/term_slices.h"
#include "refine/split/fingerprint.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Computes the fingerprints (split/fingerprint.h) of one round from the edge index.
///
/// The sum is linear, which saves work twice. A set of symbols has one coefficient, the sum of those of its
/// symbols. And a run of positions takes two additions to a difference array, whatever its length.
///
/// If memory is short, that array covers only a slice of the positions, and the terms wait for drain_states.
class Fingerprints {
 public:
  static constexpr std::size_t kMaxBatchSize = StateFingerprint::kMaxBatchSize;
  using Visitor = absl::FunctionRef<void(std::span<const StateFingerprint>)>;

  /// Only the `tracked_states` get fingerprints. They and `coefficients` outlive this object.
  Fingerprints(const Shard& shard, const FingerprintCoefficients& coefficients,
               const SplittableStates& tracked_states);

  /// Called once. `indexes` have their entries, cover the chunks of the shard and outlive this object.
  void attach_indexes(std::span<const EdgeIndex> indexes);

  /// Adds the value of each of `changes` to the predecessors of its state. A state changes at most once in a
  /// round. Requires attach_indexes, unless there are no changes.
  void add_changes(std::span<const ChildChange> changes);

  /// Adds the changes of all targets of one state: for each symbol the target's child index, or 0.
  void add_row(Position position, std::span<const StateId> child_indexes);

  /// Adds a jump value to the fingerprint of one state. 0 has no effect.
  void add_value(Position position, std::uint64_t value);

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
  void defer_term(std::uint32_t first, std::uint32_t end, const Uint128* coefficient, Uint128 factor);
  void add_deferred_terms(std::span<const FingerprintTerm> terms);
  void add_to_range(std::uint32_t first, std::uint32_t end, Uint128 term);
  void allocate_differences();
  bool is_dense() const;
  void drain_slice(std::size_t first_position, Visitor visit);
  void drain_marked_positions(std::size_t first_position, StateBatch& batch);
  void drain_all_positions(std::size_t first_position, StateBatch& batch);

  std::size_t total_position_count_;  ///< With padding to whole words of a Bitmap.
  unsigned slice_bits_ = 0;
  std::optional<TermSlices> deferred_terms_;            ///< Set if there are slices.
  std::size_t position_count_ = total_position_count_;  ///< Of a slice, with padding.
  const SplittableStates& tracked_states_;
  std::span<const EdgeIndex> indexes_;
  const FingerprintCoefficients& coefficients_;
  /// 1, those of the halves of a value, and then those of the symbol sets of each index.
  Buffer<Uint128> term_coefficients_;
  /// The fingerprint of each position minus that of the one before. After release_memory, only those of
  /// `marks_`.
  Buffer<Uint128> differences_;
  /// Unless is_dense, includes the positions whose difference is not 0. May have repetitions.
  Buffer<std::uint32_t> marks_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
