// The check of a result that comes without a state map or certificate.
#pragma once

#include <functional>
#include <string>

#include "automaton/equivalence.h"

namespace dfamin {

struct ResultFault {
  std::string check;  ///< "symbol_count", "equivalence", "reachability", "minimality" or "numbering".
  std::string reason;
  std::optional<DistinguishingWord> word;  ///< For "equivalence". The left automaton is the input.
};

struct ResultCheckOptions {
  unsigned thread_count = 1;
  bool should_check_numbering = true;
  /// Names an input state in a message.
  std::function<std::string(StateNumber)> format_input_state = [](StateNumber state) {
    return std::to_string(state);
  };
};

/// Returns the first fault, in the order of ResultFault::check, or nothing if `output` is the result of
/// minimizing `input`. Minimality is proved by a verified minimization of `output`. The other checks follow
/// from one exact walk of `input`, which shares no code with the minimizer. Frees each automaton after its
/// last use.
std::optional<ResultFault> find_result_fault(Automaton32 input, Automaton32 output,
                                             const ResultCheckOptions& options);

}  // namespace dfamin
