#include <set>

#include "interchange/att.h"
#include "interchange/line_writer.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

/// Returns the last state that has label 0 and only loops, or kNoState.
StateId find_sink(const Automaton& automaton) {
  for (StateId state = automaton.shape.state_count; state-- > 0;) {
    const auto is_loop = [state](StateId target) { return target == state; };
    if (automaton.rows.labels[state] == 0 && std::ranges::all_of(automaton.rows.get_row(state), is_loop))
      return state;
  }
  return kNoState;
}

class AttWriter {
 public:
  AttWriter(LineWriter& writer, const Automaton& automaton, const TextOptions& options)
      : automaton_(automaton),
        shape_(automaton.shape),
        options_(options),
        writer_(writer),
        names_(options.symbol_names.empty() ? make_numeral_names(shape_.symbol_count) : options.symbol_names),
        sink_(find_sink(automaton)) {
    for (const std::string& name : names_) spellings_.push_back(encode_symbol_name(name, options.dialect));
    if (sink_ != kNoState && !can_omit_sink()) sink_ = kNoState;
  }

  SymbolNames write_lines() {
    for (const std::uint32_t symbol : find_excluded_symbols())
      write_arc(shape_.start_state, sink_, spellings_[symbol]);
    // A reader gives the sink the number of the label target.
    const StateId label_target = sink_ == kNoState ? shape_.state_count : sink_;
    std::set<Label> arc_labels;
    for (StateId index = 0; index < shape_.state_count; ++index) {
      const StateId state = swap_start_with_zero(index);
      for (std::uint32_t symbol = 0; symbol < shape_.symbol_count; ++symbol) {
        if (get_target(state, symbol) != sink_)
          write_arc(state, get_target(state, symbol), spellings_[symbol]);
      }
      const Label label = automaton_.rows.labels[state];
      if (label == 1) writer_.write_line(FMT_COMPILE("{}"), get_number(state));
      if (label > 1) {
        write_arc(state, label_target, format_label_name(label));
        arc_labels.insert(label);
      }
    }
    if (!arc_labels.empty()) writer_.write_line(FMT_COMPILE("{}"), get_number(label_target));

    if (has_names() && !has_arcs_for_alphabet()) names_.emplace_back(kAlphabetMarker);
    // The table numbers the labels densely, because OpenFst truncates arc labels to 32 signed bits.
    for (const Label label : arc_labels) names_.push_back(format_label_name(label));
    return names_;
  }

 private:
  StateId get_target(StateId state, std::uint32_t symbol) const {
    return automaton_.rows.get_row(state)[symbol];
  }

  bool has_line(StateId state) const {
    return automaton_.rows.labels[state] != 0 ||
           std::ranges::count(automaton_.rows.get_row(state), sink_) < shape_.symbol_count;
  }

  bool has_arc(std::uint32_t symbol) const {
    for (StateId state = 0; state < shape_.state_count; ++state) {
      if (get_target(state, symbol) != sink_) return true;
    }
    return false;
  }

  bool can_omit_sink() const {
    // Byte classes apply only to the present numbering of the symbols.
    if (options_.attachments.tables.byte_classes && !has_arcs_for_alphabet()) return false;
    if (shape_.state_count == 1)
      return !options_.must_keep_states || (shape_.symbol_count == 1 && options_.symbol_names.empty());
    if (!has_line(shape_.start_state)) return false;
    const DenseRows& rows = automaton_.rows;
    const bool has_label_arcs = std::ranges::max(rows.labels) > 1;
    if ((has_label_arcs || options_.must_keep_states) && !find_excluded_symbols().empty()) return false;
    if (!options_.must_keep_states) return true;
    // A reader finds the state count from the largest number, and adds a sink only if a
    // transition is missing.
    const bool is_last = get_number(sink_) == shape_.state_count - 1;
    const StateId highest_state = get_number(shape_.state_count - (is_last ? 2 : 1));
    return (is_last || has_label_arcs) && std::ranges::count(rows.targets, sink_) > shape_.symbol_count &&
           (has_line(highest_state) || std::ranges::count(rows.targets, highest_state) > 0) &&
           has_arcs_for_alphabet();
  }

  bool has_names() const { return !options_.symbol_names.empty() || starts_at_state_zero(options_.dialect); }

  /// A reader counts symbol numbers up to the largest, but only those names that occur.
  bool has_arcs_for_alphabet() const {
    for (std::uint32_t symbol = has_names() ? 0 : shape_.symbol_count - 1; symbol < shape_.symbol_count;
         ++symbol) {
      if (!has_arc(symbol) && !is_unused(symbol)) return false;
    }
    return true;
  }

  /// An arc for a gap of a table would make the file invalid for that table.
  bool is_unused(std::uint32_t symbol) const { return names_[symbol].starts_with(kUnusedNamePrefix); }

  /// In foma and HFST a wildcard matches every symbol that no arc has. Returns the symbols that therefore
  /// need an arc to the sink.
  std::vector<std::uint32_t> find_excluded_symbols() const {
    std::vector<std::uint32_t> symbols;
    if (sink_ == shape_.start_state || std::ranges::none_of(names_, is_wildcard_name)) return symbols;
    for (std::uint32_t symbol = 0; symbol < shape_.symbol_count; ++symbol) {
      if (is_matched_by_wildcard(names_[symbol]) && !has_arc(symbol)) symbols.push_back(symbol);
    }
    return symbols;
  }

  StateId swap_start_with_zero(StateId state) const {
    return state == shape_.start_state ? 0 : state == 0 ? shape_.start_state : state;
  }

  StateId get_number(StateId state) const {
    return starts_on_first_line(options_.dialect) ? state : swap_start_with_zero(state);
  }

  void write_arc(StateId source, StateId target, std::string_view name) {
    if (options_.dialect == AttDialect::kOpenFstAcceptor) {
      writer_.write_line(FMT_COMPILE("{}\t{}\t{}"), get_number(source), get_number(target), name);
    } else {
      writer_.write_line(FMT_COMPILE("{}\t{}\t{}\t{}"), get_number(source), get_number(target), name, name);
    }
  }

  const Automaton& automaton_;
  const Shape& shape_;
  const TextOptions& options_;
  LineWriter& writer_;
  SymbolNames names_;
  SymbolNames spellings_;
  StateId sink_;  ///< The state that is omitted, or kNoState.
};

}  // namespace

SymbolNames write_att(LineWriter& writer, const Automaton& automaton, const TextOptions& options) {
  return AttWriter(writer, automaton, options).write_lines();
}

StateId count_trimmed_states(const Automaton& minimal) {
  return minimal.shape.state_count - (find_sink(minimal) == kNoState ? 0 : 1);
}

}  // namespace dfamin
