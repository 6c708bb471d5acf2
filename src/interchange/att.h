// AT&T text acceptors. Label 1 is a final state, and a larger label is an arc to one added final state.
#pragma once

#include "base/errors.h"
#include "interchange/text_format.h"
#include "rows/ids.h"

namespace dfamin {

class LineWriter;

struct AttAcceptor {
  Automaton automaton;  ///< Has a sink for the transitions that the file omits.
  SymbolNames symbol_names;
  StateId file_state_count = 0;
  /// A symbol that the sidecar table numbers differently, although that table has all symbols of the file.
  std::optional<std::string> renumbered_symbol;
};

/// An arc has a symbol that TextOptions::symbol_names lacks.
class UnknownSymbolError : public InvalidInputError {
 public:
  UnknownSymbolError(const std::string& message, std::string symbol)
      : InvalidInputError(message), symbol(std::move(symbol)) {}

  std::string symbol;
};

/// Reads the file twice, and keeps only the table in memory. Throws InvalidInputError. If `options` has no
/// table, `sidecar_table` says which symbols are epsilon. It also numbers them, provided that it has
/// exactly those of the file.
AttAcceptor read_att(const std::string& path, const TextOptions& options,
                     const TextOptions& sidecar_table = {});

/// Writes the transitions that do not lead to the dead state, and returns the names for the symbol table. The
/// start state comes first. Unless the dialect starts_on_first_line, it exchanges its number with state 0.
SymbolNames write_att(LineWriter& writer, const Automaton& automaton, const TextOptions& options);

/// Returns the number of states of `minimal` without its dead state, which is how OpenFst and foma count.
StateId count_trimmed_states(const Automaton& minimal);

}  // namespace dfamin
