#include "engine/result_check.h"

#include <fmt/core.h>

#include "base/memory_store.h"
#include "engine/local_engine.h"
#include "rows/row_digest.h"
#include "rows/stored_automaton.h"

namespace dfamin {
namespace {

/// Returns for each input state the output state that the same words lead to, or kNoState if it is
/// unreachable. Returns nothing if there are several or the labels differ: then `output` is not equivalent,
/// or not minimal.
std::optional<Buffer<StateId>> derive_state_map(const Automaton& input, const Automaton& output) {
  constexpr std::size_t kPrefetchDistance = 8;
  Buffer<StateId> state_map(input.shape.state_count, kNoState);
  state_map[input.shape.start_state] = output.shape.start_state;
  Buffer<StateId> queue{to_id(input.shape.start_state)};
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const StateId later_state = queue[std::min(index + kPrefetchDistance, queue.size() - 1)];
    __builtin_prefetch(input.rows.get_row(later_state).data());
    __builtin_prefetch(output.rows.get_row(state_map[later_state]).data());
    const StateId state = queue[index];
    if (input.rows.labels[state] != output.rows.labels[state_map[state]]) return std::nullopt;
    const StateId* output_target = output.rows.get_row(state_map[state]).data();
    for (const StateId target : input.rows.get_row(state)) {
      if (state_map[target] != *output_target) {
        if (state_map[target] != kNoState) return std::nullopt;
        state_map[target] = *output_target;
        queue.push_back(target);
      }
      ++output_target;
    }
  }
  return state_map;
}

ResultFault make_reachability_fault(StateId state) {
  return {"reachability", fmt::format("output is equivalent, but its state {} is unreachable", state)};
}

std::optional<ResultFault> find_unreachable_state(const Buffer<StateId>& state_map, StateId state_count) {
  std::vector<bool> is_reachable(state_count);
  for (const StateId state : state_map) {
    if (state != kNoState) is_reachable[state] = true;
  }
  const StateId state = std::find(is_reachable.begin(), is_reachable.end(), false) - is_reachable.begin();
  if (state == state_count) return std::nullopt;
  return make_reachability_fault(state);
}

std::optional<ResultFault> find_misnumbered_state(const Buffer<StateId>& state_map,
                                                  const ResultCheckOptions& options) {
  StateId next_number = 0;
  for (std::size_t state = 0; state < state_map.size(); ++state) {
    if (state_map[state] == next_number) ++next_number;
    if (state_map[state] == kNoState || state_map[state] < next_number) continue;
    return ResultFault{
        "numbering",
        fmt::format("output is equivalent and minimal, but its states are not numbered in order of "
                    "their smallest reachable input state: input state {} is output state {}, expected {}",
                    options.format_input_state(state), state_map[state], next_number)};
  }
  return std::nullopt;
}

std::optional<ResultFault> find_redundant_state(Automaton output, unsigned thread_count) {
  MemoryStore store;
  const StoredAutomaton stored = store_automaton(store, output);
  const std::uint64_t checksum = checksum_rows(0, output.rows);
  output = {};
  const Quotient minimal = minimize_in_process(store, stored, checksum, thread_count, {}).checkpoint.quotient;
  if (minimal.output.shape.state_count == stored.shape.state_count) return std::nullopt;
  const Buffer<StateId> state_map = load_column<StateId>(store, minimal.state_map);
  if (const StateId* entry = std::ranges::find(state_map, kNoState); entry != state_map.end())
    return make_reachability_fault(entry - state_map.begin());
  // All states before the first redundant one keep their numbers.
  StateId state = 0;
  while (state_map[state] == state) ++state;
  return ResultFault{"minimality", fmt::format("output is equivalent but not minimal: it has {} states, "
                                               "expected {}; state {} is equivalent to state {}",
                                               stored.shape.state_count, minimal.output.shape.state_count,
                                               state, state_map[state])};
}

}  // namespace

std::optional<ResultFault> find_result_fault(Automaton input, Automaton output,
                                             const ResultCheckOptions& options) {
  if (output.shape.symbol_count != input.shape.symbol_count) {
    return ResultFault{"symbol_count", fmt::format("output has symbol_count {}, expected {}",
                                                   output.shape.symbol_count, input.shape.symbol_count)};
  }
  std::optional<ResultFault> numbering_fault;
  if (const std::optional state_map = derive_state_map(input, output)) {
    if (auto fault = find_unreachable_state(*state_map, output.shape.state_count)) return fault;
    if (options.should_check_numbering) numbering_fault = find_misnumbered_state(*state_map, options);
  } else if (std::optional word = find_distinguishing_word(input, output)) {
    return ResultFault{"equivalence", "output is not equivalent", std::move(word)};
  }
  input = {};
  const std::optional minimality_fault = find_redundant_state(std::move(output), options.thread_count);
  return minimality_fault ? minimality_fault : numbering_fault;
}

}  // namespace dfamin
