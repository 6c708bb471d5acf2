// Evidence against a start state that a text file does not declare.
#pragma once

#include <string>

#include "rows/ids.h"

namespace dfamin {

/// Whether `name` is a spelling of "start state", such as "is_start" or "initialState".
bool is_start_name(const std::string& name);

/// Whether the free text `line` names a start state other than 0, as "# start state: 3" does.
bool declares_start_state(std::string_view line);

/// Returns a state that shows the start state to be implausible, or kNoState. That is so if all non-empty
/// words have one label, but the returned unreachable state has or leads to another.
StateId find_better_start_state(const Automaton& automaton);

/// Whether the start state reaches a label other than 0.
bool has_reachable_match(const Automaton& automaton);

}  // namespace dfamin
