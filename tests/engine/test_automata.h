// Small automata of many shapes, for differential tests.
#pragma once

#include <random>
#include <string_view>

#include "rows/ids.h"

namespace dfamin {

using RandomEngine = std::mt19937_64;

/// The labels are 0, and the targets are uninitialized.
Automaton allocate_rows(StateId state_count, std::uint32_t symbol_count);

/// Parses rows of the form "label: target target / label: ...". The start state is 0.
Automaton parse_automaton(std::string_view text);

/// Random, sparse or skewed rows, often with equivalent and unreachable states.
Automaton make_shallow_automaton(RandomEngine& random, StateId max_state_count);

/// Rows of 40 to 100 symbols. Those in one half of the states, or all, have random targets.
Automaton make_dense_automaton(RandomEngine& random, StateId min_state_count);

/// Chains with resets, literals, back edges, cycles or periodic labels, which need many rounds.
Automaton make_deep_automaton(RandomEngine& random, StateId max_depth);

/// A chain of 24 states, which split off one per round, and `source_count` states with transitions into it.
Automaton make_chain_of_hot_states(RandomEngine& random, StateId source_count);

/// Appends `count` states with random rows, into which no earlier state has a transition.
void append_unreachable_states(RandomEngine& random, StateId count, Automaton& automaton);

/// A reachable and an unreachable cycle, whose edges mostly lead to another rank.
Automaton make_scrambled_cycles(RandomEngine& random, StateId cycle_length);

}  // namespace dfamin
