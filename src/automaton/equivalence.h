#pragma once

#include <optional>
#include <vector>

#include "automaton/types.h"

namespace dfamin {

/// A word, and the different labels that it leads two automata to.
struct DistinguishingWord {
  std::vector<std::uint32_t> symbols;
  Label left_label = 0;
  Label right_label = 0;
};

/// Returns a shortest distinguishing word, or nothing if the automata are equivalent. Requires equal symbol
/// counts. Hopcroft and Karp's union-find algorithm (1971): nearly linear time in the number of transitions.
std::optional<DistinguishingWord> find_distinguishing_word(const Automaton32& left, const Automaton32& right);

}  // namespace dfamin
