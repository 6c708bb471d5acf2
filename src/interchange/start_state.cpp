#include "interchange/start_state.h"

#include <algorithm>
#include <regex>

namespace dfamin {
namespace {

constexpr std::string_view kStartNamePattern =
    "(is|has)?[ _-]?(start|starting|initial|init|entry|root|q0)([ _-]?(state|node|id|flag)){0,2}";

/// Returns which states a non-empty word reaches, or nothing if one has another label than `label`.
std::vector<bool> reach_states_of_label(const Automaton& automaton, Label label) {
  std::vector<bool> is_reached(automaton.shape.state_count);
  std::vector<StateId> stack{to_id(automaton.shape.start_state)};
  while (!stack.empty()) {
    const StateId state = stack.back();
    stack.pop_back();
    for (const StateId target : automaton.rows.get_row(state)) {
      if (is_reached[target]) continue;
      if (automaton.rows.labels[target] != label) return {};
      is_reached[target] = true;
      stack.push_back(target);
    }
  }
  return is_reached;
}

}  // namespace

bool is_start_name(const std::string& name) {
  static const std::regex kPattern(std::string(kStartNamePattern), std::regex::icase);
  return std::regex_match(name, kPattern);
}

bool declares_start_state(std::string_view line) {
  // The number is not the beginning of a date or a time.
  static const std::regex kPattern(
      R"(\b)" + std::string(kStartNamePattern) + R"((s| is|s at| at)?\W{1,8}[qs]?[1-9]\d{0,9}\b(?![-/:.]\d))",
      std::regex::icase);
  return std::regex_search(line.begin(), line.end(), kPattern);
}

StateId find_better_start_state(const Automaton& automaton) {
  const DenseRows& rows = automaton.rows;
  const Label label = rows.labels[rows.get_row(automaton.shape.start_state)[0]];
  const std::vector<bool> is_reached = reach_states_of_label(automaton, label);
  const auto has_other_label = [&](StateId state) { return rows.labels[state] != label; };
  for (StateId state = 0; state < is_reached.size(); ++state) {
    if (is_reached[state] || state == automaton.shape.start_state) continue;
    if (has_other_label(state) || std::ranges::any_of(rows.get_row(state), has_other_label)) return state;
  }
  return kNoState;
}

bool has_reachable_match(const Automaton& automaton) {
  return automaton.rows.labels[automaton.shape.start_state] != 0 ||
         reach_states_of_label(automaton, 0).empty();
}

}  // namespace dfamin
