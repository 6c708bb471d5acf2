#pragma once

#include "automaton/types.h"
#include "interchange/text_format.h"

namespace dfamin {

/// A larger drawing is unreadable.
inline constexpr StateId kMaxDotStateCount = 1000;

/// Writes a Graphviz graph with one edge per source and target.
void write_dot(const std::string& path, const Automaton& automaton, const SymbolNames& symbol_names);

}  // namespace dfamin
