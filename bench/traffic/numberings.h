// Gives an automaton in memory the numberings of parallel compilers.
#pragma once

#include <algorithm>

#include "base/hash.h"
#include "rows/row_set.h"

namespace dfamin {

/// `old_states` has the present number of each state of the result.
inline Automaton permute_states(const Automaton& automaton, std::span<const StateId> old_states) {
  Buffer<StateId> new_states(old_states.size());
  for (StateId state = 0; state < old_states.size(); ++state) new_states[old_states[state]] = state;
  Automaton permuted{automaton.shape};
  permuted.shape.start_state = new_states[automaton.shape.start_state];
  permuted.rows.resize_rows(old_states.size(), automaton.shape.symbol_count);
  for (StateId state = 0; state < old_states.size(); ++state) {
    permuted.rows.labels[new_states[state]] = automaton.rows.labels[state];
    std::ranges::transform(automaton.rows.get_row(state), permuted.rows.get_row(new_states[state]).begin(),
                           [&](StateId target) { return new_states[target]; });
  }
  return permuted;
}

/// A hash deals the states to `worker_count` workers. Each has one range of numbers, and keeps the order of
/// its states.
inline Automaton shard_states(const Automaton& automaton, std::uint64_t worker_count) {
  Buffer<StateId> states = list_states(0, automaton.shape.state_count);
  std::ranges::stable_sort(states, {}, [=](StateId state) { return mix_bits(state) % worker_count; });
  return permute_states(automaton, states);
}

}  // namespace dfamin
