// The factor of an `ids` automaton that is held in memory: content patterns and bounded repeats.
#pragma once

#include <cstdint>
#include <vector>

#include "rows/ids.h"

namespace dfamin {

/// The low bits of a label are those of build_aho_corasick. The bits from here to 29 identify a repeat.
inline constexpr unsigned kPatternLabelBits = 16;

/// An automaton in breadth-first order from its start state 0, which has label 0. All states are reachable.
/// A newline leads to state 0, except after the pattern of a repeat.
struct IdsMatcher {
  DenseRows rows;
  std::vector<StateId> level_ends;  ///< Element d counts the states at distance d or less from the start.
};

/// Returns a matcher of exactly `state_count` states that minimizes to exactly `minimal_state_count`.
IdsMatcher build_ids_matcher(StateId state_count, StateId minimal_state_count, std::uint32_t symbol_count,
                             std::uint64_t seed);

}  // namespace dfamin
