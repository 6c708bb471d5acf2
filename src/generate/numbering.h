// Renumbers the states of a generated automaton, as different compilers would number them.
#pragma once

#include <memory>

#include "generate/generator.h"

namespace dfamin {

/// Returns the automaton of `generator` in `options.numbering`. All numberings but kNative, kHashed and
/// kSharded traverse the whole automaton on one thread, and number its unreachable states last. They throw
/// InvalidInputError if kTraversalBytesPerState for each state exceed `options.memory_limit_bytes`.
std::unique_ptr<Generator> renumber_states(std::unique_ptr<Generator> generator,
                                           const GeneratorOptions& options);

}  // namespace dfamin
