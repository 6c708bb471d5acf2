// The Aho-Corasick automaton of synthetic content patterns.
#pragma once

#include <span>
#include <vector>

#include "generate/random_stream.h"
#include "rows/ids.h"

namespace dfamin {

// No pattern contains the first two symbols, so both lead to the root.
inline constexpr std::uint32_t kFillerSymbol = 0;
inline constexpr std::uint32_t kNewlineSymbol = 1;
inline constexpr std::uint32_t kFirstLetter = 2;

inline constexpr std::uint32_t kMaxPatternCount = 40'000;

/// Further symbols behave like these, so that a matcher's memory does not grow with `symbol_count`.
inline constexpr std::uint32_t kMaxMatcherSymbolCount = 64;

/// Fills the `targets` from kMaxMatcherSymbolCount on.
void repeat_matcher_symbols(std::span<StateNumber> targets);

struct PatternLetters {
  std::uint32_t end_letter;
  std::uint32_t min_initial = kFirstLetter;  ///< The least letter with which a pattern starts.
};

/// Adds `state_count` states to `trie`, in which target 0 means no child, and a root if it is empty. Returns
/// the state of each new pattern.
std::vector<StateId> insert_patterns(StateId state_count, PatternLetters letters, RandomStream& random,
                                     DenseRows& trie);

/// Turns `trie` into its Aho-Corasick automaton, with the labels of build_aho_corasick.
void finish_aho_corasick(std::span<const StateId> pattern_states, DenseRows& trie);

/// Fills the empty `table` with exactly `state_count` rows; the root is state 0. The label of a state is 1
/// plus the index of the longest pattern that ends there, which identifies the set of all that do. Returns
/// the state of each pattern: kMaxPatternCount of them, or one for every 8 states if that is less.
///
/// The automaton is minimal: of two states, the deeper one has a word that completes a pattern only from it.
std::vector<StateId> build_aho_corasick(StateId state_count, RandomStream& random, DenseRows& table);

}  // namespace dfamin
