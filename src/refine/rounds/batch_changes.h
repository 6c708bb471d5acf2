// The changes that states send within a round batch, and the vetoes that cancel them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "refine/rounds/batch_policy.h"
#include "refine/rounds/hot_states.h"
#include "refine/rounds/round_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Tells all ranks about the amplifying states (HotStates::is_amplifying) of one rank that send one value.
struct HotValue {
  std::array<std::uint32_t, 2> value;
  std::uint32_t propagation_cost;  ///< Saturated.
  std::uint32_t is_veto;           ///< Whether one of the states is a pivot.
};

/// Maps the fingerprints of one step to the values of speculative changes, and knows the vetoed values.
class StepValues {
 public:
  StepValues(const RefineOptions& options, std::uint32_t round);

  /// A bijection of the leading 64 bits of the fingerprint.
  std::uint64_t get_value(const Key& key) const {
    return mix_bits(mix_bits(pack_pair(key.fingerprint[0], key.fingerprint[1]) ^ salt_) ^ salt_ >> 64);
  }

  /// Records the vetoes among `hot_values`, and returns the cost of the values that have none.
  std::uint64_t add_vetoes(std::span<const HotValue> hot_values);

  bool has_vetoes() const { return !vetoed_values_.empty(); }
  bool is_vetoed(std::uint64_t value) const { return vetoed_values_.contains(value); }
  void remove_vetoed_changes(Buffer<BatchChange>& changes) const;

 private:
  Uint128 salt_;
  absl::flat_hash_set<std::uint64_t> vetoed_values_;
};

/// What the touched states of one rank have to send in one step, apart from their keys.
struct StepChanges {
  /// The cost of an amplifying state is that of its HotValue, not that of its change.
  StepCounts counts;
  Buffer<BatchChange> changes;  ///< With all in-degrees, unlike the sent ones.
  Buffer<HotValue> hot_values;
};

StepChanges make_step_changes(const RoundScope& scope, const HotStates& hot_states, const StepValues& values,
                              const RoundKeys& keys);

/// Returns the `changes` of the round before a batch, with all in-degrees. Their values are blocks, because
/// child indexes would give unrelated states equal fingerprints, and a veto would then silence them all.
Buffer<BatchChange> make_exact_changes(const RankPartition& partition, const HotStates& hot_states,
                                       const ChangePages& changes);

/// Requires all in-degrees.
std::uint64_t sum_propagation_costs(std::span<const BatchChange> changes);

/// Clears the in-degrees that no receiver needs.
Buffer<BatchChange> make_sent_changes(const HotStates& hot_states, Buffer<BatchChange> changes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
