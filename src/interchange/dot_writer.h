#pragma once

#include "interchange/line_writer.h"
#include "interchange/text_format.h"
#include "rows/ids.h"

namespace dfamin {

/// A larger drawing is unreadable.
inline constexpr StateId kMaxDotStateCount = 1000;

/// Writes a Graphviz graph with one edge per source and target.
void write_dot(LineWriter& writer, const Automaton& automaton, const SymbolNames& symbol_names);

}  // namespace dfamin
