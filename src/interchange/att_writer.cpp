#include <set>

#include "interchange/att.h"
#include "interchange/line_writer.h"
#include "interchange/symbol_table.h"

namespace dfamin {

void write_att(const std::string& path, const Automaton& automaton, const TextOptions& options) {
  const Shape& shape = automaton.shape;
  SymbolNames names = options.symbol_names;
  while (names.size() < shape.symbol_count) names.push_back(std::to_string(names.size() + 1));

  const auto swap_start_with_zero = [&](StateId state) {
    return state == shape.start_state ? 0 : state == 0 ? shape.start_state : state;
  };
  const auto get_number = [&](StateId state) {
    return starts_on_first_line(options.dialect) ? state : swap_start_with_zero(state);
  };
  LineWriter writer(path);
  const auto write_arc = [&](StateId source, StateId target, std::string_view name) {
    if (options.dialect == AttDialect::kOpenFstAcceptor) {
      writer.write_line(FMT_COMPILE("{}\t{}\t{}"), get_number(source), get_number(target), name);
    } else {
      writer.write_line(FMT_COMPILE("{}\t{}\t{}\t{}"), get_number(source), get_number(target), name, name);
    }
  };

  const StateId label_target = shape.state_count;
  std::set<Label> arc_labels;
  for (StateId index = 0; index < shape.state_count; ++index) {
    const StateId state = swap_start_with_zero(index);
    auto name = names.begin();
    for (const StateId target : automaton.rows.get_row(state)) write_arc(state, target, *name++);
    const Label label = automaton.rows.labels[state];
    if (label == 1) writer.write_line(FMT_COMPILE("{}"), get_number(state));
    if (label > 1) {
      write_arc(state, label_target, format_label_name(label));
      arc_labels.insert(label);
    }
  }
  if (!arc_labels.empty()) writer.write_line(FMT_COMPILE("{}"), label_target);
  writer.flush_buffer();

  // The table numbers the labels densely, because OpenFst truncates arc labels to 32 signed bits.
  for (const Label label : arc_labels) names.push_back(format_label_name(label));
  write_symbol_table(path, names);
  writer.commit_file();
}

StateId count_trimmed_states(const Automaton& minimal) {
  for (StateId state = 0; state < minimal.shape.state_count; ++state) {
    const bool is_sink = std::ranges::count(minimal.rows.get_row(state), state) == minimal.shape.symbol_count;
    if (is_sink && minimal.rows.labels[state] == 0) return minimal.shape.state_count - 1;
  }
  return minimal.shape.state_count;
}

}  // namespace dfamin
