#include "interchange/dot_writer.h"

#include <absl/strings/str_replace.h>

#include <map>

namespace dfamin {
namespace {

/// Returns the content of a DOT string that lists the ascending `symbols`: names, or ranges of numbers.
std::string format_symbols(const std::vector<std::uint32_t>& symbols, const SymbolNames& names) {
  std::vector<std::string> items;
  for (std::size_t index = 0; index < symbols.size(); ++index) {
    const std::uint32_t first = symbols[index];
    if (!names.empty()) {
      items.push_back(absl::StrReplaceAll(names[first],
                                          {{"\\", "\\\\"}, {"\"", "\\\""}, {"&", "&amp;"}, {" ", "\u2423"}}));
      continue;
    }
    while (index + 1 < symbols.size() && symbols[index + 1] == symbols[index] + 1) ++index;
    items.push_back(first == symbols[index] ? std::to_string(first)
                                            : fmt::format("{}-{}", first, symbols[index]));
  }
  return fmt::to_string(fmt::join(items, ", "));
}

}  // namespace

void write_dot(LineWriter& writer, const Automaton& automaton, const SymbolNames& symbol_names) {
  writer.write_line(FMT_COMPILE("digraph automaton {{\n  rankdir=LR;\n  node [shape=circle];"));
  writer.write_line(FMT_COMPILE("  start [shape=point];\n  start -> {};"), automaton.shape.start_state);
  for (StateId state = 0; state < automaton.shape.state_count; ++state) {
    if (const Label label = automaton.rows.labels[state]; label != 0) {
      writer.write_line(FMT_COMPILE("  {} [shape=doublecircle, label=\"{}\\nlabel {}\"];"), state, state,
                        label);
    }
    std::map<StateId, std::vector<std::uint32_t>> symbols_by_target;
    std::uint32_t symbol = 0;
    for (const StateId target : automaton.rows.get_row(state)) symbols_by_target[target].push_back(symbol++);
    for (const auto& [target, symbols] : symbols_by_target) {
      writer.write_line(FMT_COMPILE("  {} -> {} [label=\"{}\"];"), state, target,
                        format_symbols(symbols, symbol_names));
    }
  }
  writer.write_line(FMT_COMPILE("}}"));
}

}  // namespace dfamin
