// The layout of a `mixed` automaton: which long rules it has, and which states belong to each.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "generate/ids_matcher.h"
#include "generate/random_stream.h"

namespace dfamin {

/// An Aho-Corasick automaton of short patterns, which runs beside long rules.
struct ShortRules {
  ShortRules(StateId state_count, std::uint32_t symbol_count, std::uint64_t seed);

  StateId get_state_count() const { return matcher.rows.get_row_count(); }

  /// Symbols that no pattern contains lead to the root, state 0.
  StateId get_target(StateId state, std::uint32_t symbol) const {
    return symbol < matcher.rows.symbol_count ? matcher.rows.get_row(state)[symbol] : 0;
  }

  IdsMatcher matcher;
  StateId shortest_pattern_length = 0;
  /// Element p counts the pairs (position, state) below position p in which the state is at most `position`
  /// symbols from the root. The last position is the first that has all states.
  std::vector<StateId> position_starts;
};

/// Returns the matchers in increasing order of their size.
std::vector<ShortRules> build_short_rules(std::uint32_t symbol_count, std::uint64_t seed);

enum class RuleKind : std::uint8_t {
  kOffset,   ///< `.{n}`: every symbol advances.
  kRepeat,   ///< `[CLASS]{n}`: the symbols of a class advance, and the others start over.
  kCounter,  ///< `(.*PATTERN FILLER){n}`: each short match advances.
  kLiteral,  ///< One symbol advances at each position.
};

/// The states of a rule are its *trigger* state, then its *body*, then its *accepting* state. A body state is
/// a pair of a position below `length` and a state of the short rules.
struct LongRule {
  RuleKind kind = RuleKind::kLiteral;
  std::uint8_t matcher_index = 0;
  /// A match, or a symbol outside the class of a repeat, leads to position 0 instead of ending the rule.
  bool is_restarting = false;
  /// A counter ends at a newline.
  bool is_single_line = false;
  StateId length = 0;  ///< 0 for a rule that has only a trigger state.
  StateId period = 0;  ///< Of the text of a literal.
  StateId trigger_state = 0;

  /// Returns the number of body states below `position`.
  std::uint64_t count_body_states(StateId position, const ShortRules& short_rules) const;

  struct BodyState {
    StateId position;
    StateId matcher_state;  ///< 0 in a literal, whose text determines it.
  };
  BodyState locate_body_state(StateId body_index, const ShortRules& short_rules) const;
};

/// Returns rules of at most `depth` symbols that have exactly `state_count` states. Each kind gets about the
/// same share. For each matcher i that they use, rule i is its *idle* rule: a single-line counter of length
/// 1, in which the other rules end.
std::vector<LongRule> plan_long_rules(StateId state_count, StateId depth,
                                      std::span<const ShortRules> matchers, RandomStream random);

}  // namespace dfamin
