#include "refine/rounds/batch_changes.h"

#include <absl/container/flat_hash_map.h>

#include "refine/hash_coefficients.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Fingerprints and hash rounds use the lower indexes of draw_hash_coefficient.
constexpr std::uint64_t kFirstSaltIndex = std::uint64_t{1} << 32;

/// In a loop of their own, the cache misses overlap.
void set_in_degrees(const HotStates& hot_states, std::span<BatchChange> changes) {
  for (BatchChange& change : changes) change.in_degree = hot_states.get_in_degree(change.state);
}

}  // namespace

StepValues::StepValues(const RefineOptions& options, std::uint32_t round)
    : salt_(draw_hash_coefficient(options, kFirstSaltIndex + round)) {}

std::uint64_t StepValues::add_vetoes(std::span<const HotValue> hot_values) {
  for (const HotValue& hot_value : hot_values) {
    if (hot_value.is_veto != 0) vetoed_values_.insert(std::bit_cast<std::uint64_t>(hot_value.value));
  }
  std::uint64_t cost = 0;
  for (const HotValue& hot_value : hot_values)
    cost += is_vetoed(std::bit_cast<std::uint64_t>(hot_value.value)) ? 0 : hot_value.propagation_cost;
  return cost;
}

void StepValues::remove_vetoed_changes(Buffer<BatchChange>& changes) const {
  if (!has_vetoes()) return;
  const BatchChange* end = std::remove_if(changes.begin(), changes.end(), [this](const BatchChange& change) {
    return is_vetoed(change.get_value());
  });
  changes.resize(end - changes.begin());
}

StepChanges make_step_changes(const RoundScope& scope, const HotStates& hot_states, const StepValues& values,
                              const RoundKeys& keys) {
  StepChanges step{.counts = {.touched_count = keys.touched_count},
                   .changes = Buffer<BatchChange>(keys.touched_count)};
  BatchChange* change = step.changes.data();
  for (std::size_t page = 0; page < keys.key_pages.size(); ++page) {
    for (const auto [position, key_index] : keys.state_pages[page]) {
      const std::uint64_t value = values.get_value(keys.key_pages[page][key_index]);
      *change++ = {scope.partition.get_state(position), {get_low(value), get_high(value)}, 0};
      step.counts.heavy_count +=
          scope.partition.get_members()[position].size_class == SizeClass::kHeavy ? 1 : 0;
    }
  }
  set_in_degrees(hot_states, step.changes);

  absl::flat_hash_map<std::uint64_t, HotValue> hot_values;
  change = step.changes.data();
  for (const Buffer<TouchedState>& page : keys.state_pages) {
    for (const TouchedState state : page) {
      std::uint64_t cost = get_propagation_cost(change->in_degree);
      if (hot_states.is_amplifying(state.position, change->in_degree)) {
        HotValue& hot_value = hot_values[change->get_value()];
        hot_value.value = change->value;
        hot_value.propagation_cost = saturate_cost(hot_value.propagation_cost + cost);
        hot_value.is_veto |= hot_states.is_pivot(state.position) ? 1 : 0;
        cost = estimate_broadcast_cost(scope.shard.shape.state_count);
      }
      step.counts.propagation_cost += cost;
      ++change;
    }
  }
  for (const auto& [value, hot_value] : hot_values) step.hot_values.push_back(hot_value);
  return step;
}

Buffer<BatchChange> make_exact_changes(const RankPartition& partition, const HotStates& hot_states,
                                       const ChangePages& changes) {
  Buffer<BatchChange> exact_changes;
  for (const Buffer<ChildChange>& page : changes) {
    for (const ChildChange change : page) {
      const BlockId block = partition.get_members()[partition.get_position(change.state)].block;
      exact_changes.push_back({change.state, {narrow_cast(block), 0}, 0});
    }
  }
  set_in_degrees(hot_states, exact_changes);
  return exact_changes;
}

std::uint64_t sum_propagation_costs(std::span<const BatchChange> changes) {
  std::uint64_t cost = 0;
  for (const BatchChange& change : changes) cost += get_propagation_cost(change.in_degree);
  return cost;
}

Buffer<BatchChange> make_sent_changes(const HotStates& hot_states, Buffer<BatchChange> changes) {
  for (BatchChange& change : changes) change.in_degree = hot_states.get_sent_degree(change.in_degree);
  return changes;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
