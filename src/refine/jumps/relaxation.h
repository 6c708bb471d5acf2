#pragma once

#include <absl/functional/function_ref.h>

#include "base/sort.h"
#include "refine/bitmap.h"
#include "refine/search/saved_progress.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A message of a Relaxation.
struct Offer {
  std::uint64_t get_value() const { return pack_pair(length, tag); }

  PackedId state;
  std::uint32_t argument;  ///< For the receiver to interpret.
  std::uint32_t length;
  std::uint32_t tag;
};

/// Whether the value of a state has yet to be offered to its predecessors.
enum class ExpansionState : std::uint8_t { kDone, kQueued, kDeferred };

/// Raises the value of each state to the greatest that any path brings it. A value is pack_pair(length, tag),
/// and loses 1 of its length along an edge, so this is a label-correcting search for shortest paths. In a
/// step, each rank searches its own states by descending length, and one exchange delivers the offers to the
/// others.
///
/// The result is the least fixpoint, whatever the order of the work. So callers may raise values along any
/// real path, by hints that depend on the topology or on timing, and may continue from saved values.
class Relaxation {
 public:
  /// `values` has the initial ones by LocalIndex. `states` is their list_expansion_states, or empty to expand
  /// all. See SaveTimer for `is_resumed`.
  Relaxation(const RefineContext& context, Buffer<std::uint64_t> values,
             std::span<const ExpansionState> states, bool is_resumed);

  /// Between steps, when no offer is in flight. The result is valid on any placement.
  Buffer<ExpansionState> list_expansion_states() const;

  std::span<const std::uint64_t> get_values() const { return values_; }
  Buffer<std::uint64_t> take_values() { return std::move(values_); }

  void raise_value(LocalIndex index, std::uint64_t value) {
    if (value <= values_[index]) return;
    const bool keeps_length = get_high(std::exchange(values_[index], value)) == get_high(value);
    is_deferred_.clear_bit(index);
    if (!keeps_length || !is_queued_.test_bit(index)) queue_state(index);
  }

  /// Like raise_value, but the state is not expanded before all other work is done. For a value that a better
  /// one will probably replace.
  void raise_value_lazily(LocalIndex index, std::uint64_t value) {
    if (!is_deferring_) return raise_value(index, value);
    if (value <= values_[index]) return;
    values_[index] = value;
    is_queued_.clear_bit(index);
    is_deferred_.set_bit(index);
  }

  void send_offer(Rank rank, const Offer& offer) {
    outbox_[rank].push_back(offer);
    ++offer_count_;
  }

  /// Collective. Calls `expand` with groups of raised states, and then `receive` with each message to this
  /// rank. Returns whether any work remains.
  bool run_step(absl::FunctionRef<void(std::span<const LocalIndex>)> expand,
                absl::FunctionRef<void(std::span<Offer>)> receive);

  /// Collective. Carries the values down a forest by pointer jumping. Requires that an edge leads to each
  /// state from its element of `parents`, unless that is kNoState.
  void follow_forest(std::span<const StateId> parents);

  /// Whether the steps since the last call of follow_forest justify another. The intervals grow
  /// geometrically, so the calls take a bounded share of the exchanges.
  bool is_forest_due() const { return step_count_ >= forest_step_; }

  /// Whether to save the values after this step.
  bool is_save_due() const { return is_save_due_; }

 private:
  void queue_state(LocalIndex index) {
    is_queued_.set_bit(index);
    raised_.push_back(pack_pair(get_high(values_[index]), index));
    if (queue_.size() + raised_.size() > values_.size() + values_.size() / 2) remove_stale_entries();
  }

  void remove_stale_entries();
  void merge_raised_states();
  std::span<const LocalIndex> take_group();

  const RefineContext& context_;
  Buffer<std::uint64_t> values_;
  /// (length, index) of the raised states, by ascending length. An entry is stale if its state is not queued
  /// or has another length.
  Buffer<std::uint64_t> queue_;
  Buffer<std::uint64_t> raised_;  ///< The entries that are not in `queue_` yet.
  Buffer<LocalIndex> group_;
  Bitmap is_expanded_;
  Bitmap is_queued_;
  Bitmap is_deferred_;
  Outbox<Offer> outbox_;
  SaveTimer save_timer_;
  std::size_t max_expansion_count_;  ///< Of a step.
  std::size_t offer_count_ = 0;
  std::int64_t repetition_budget_;
  std::uint64_t step_count_ = 0;
  std::uint64_t min_forest_interval_;
  std::uint64_t forest_step_;
  bool is_deferring_ = true;
  bool is_sparse_ = false;
  bool is_save_due_ = false;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
