#include "interchange/dot_writer.h"

#include <absl/strings/str_replace.h>

#include <map>

namespace dfamin {
namespace {

/// Graphviz refuses a string of 16,384 bytes, and an edge that is wider than 65,535 points.
constexpr std::size_t kMaxLabelBytes = 2000;

/// Returns the content of a DOT string that lists the ascending `symbols`: names, or ranges of numbers.
std::string format_symbols(const std::vector<std::uint32_t>& symbols, const SymbolNames& names) {
  std::vector<std::string> items;
  for (std::size_t index = 0; index < symbols.size(); ++index) {
    const std::uint32_t first = symbols[index];
    if (!names.empty()) {
      items.push_back(absl::StrReplaceAll(names[first], {{" ", "\u2423"}}));
      continue;
    }
    while (index + 1 < symbols.size() && symbols[index + 1] == symbols[index] + 1) ++index;
    items.push_back(first == symbols[index] ? std::to_string(first)
                                            : fmt::format("{}-{}", first, symbols[index]));
  }
  std::string label = fmt::to_string(fmt::join(items, ", "));
  if (label.size() > kMaxLabelBytes) {
    std::size_t size = kMaxLabelBytes;
    while (size > 0 && (label[size] & 0xC0) == 0x80) --size;  // Inside a UTF-8 character.
    label = fmt::format("{}... ({} symbols)", label.substr(0, size), symbols.size());
  }
  return absl::StrReplaceAll(label, {{"\\", "\\\\"}, {"\"", "\\\""}, {"&", "&amp;"}});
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
