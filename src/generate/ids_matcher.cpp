#include "generate/ids_matcher.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "generate/aho_corasick.h"

namespace dfamin {
namespace {

/// A smaller matcher has too few patterns to give each repeat its own prefix.
constexpr StateId kMinStateCountForRepeats = 2000;
constexpr StateId kRepeatStatePercent = 30;
constexpr std::uint32_t kMinRepeatLength = 200;
constexpr std::uint32_t kMaxRepeatLength = 500;
constexpr std::uint32_t kRepeatLetterPercent = 12;

struct SearchResult {
  std::vector<StateId> states;      ///< In discovery order.
  std::vector<StateId> indexes;     ///< The inverse of `states`; kNoState for a state that was not reached.
  std::vector<StateId> level_ends;  ///< As in IdsMatcher.
  std::vector<std::uint32_t>
      tree_edges;  ///< By state: the index in `targets` of the edge that discovered it.
};

/// Prefetches the row of the state that follows `states[index]` by a few iterations.
[[gnu::always_inline]] inline void prefetch_row(const DenseRows& table, std::span<const StateId> states,
                                                std::size_t index) {
  constexpr std::size_t kDistance = 8;
  constexpr std::size_t kTargetsPerCacheLine = 16;
  const std::span<const StateId> row = table.get_row(states[std::min(index + kDistance, states.size() - 1)]);
  for (std::size_t symbol = 0; symbol < row.size(); symbol += kTargetsPerCacheLine)
    __builtin_prefetch(&row[symbol]);
  __builtin_prefetch(&row.back());
}

SearchResult search_breadth_first(const DenseRows& table, std::span<const std::uint32_t> symbols) {
  SearchResult search{.states = {0}};
  search.indexes.assign(table.get_row_count(), kNoState);
  search.tree_edges.assign(table.get_row_count(), kNoState);
  search.indexes[0] = 0;
  for (std::size_t head = 0; head < search.states.size();) {
    search.level_ends.push_back(search.states.size());
    for (; head < search.level_ends.back(); ++head) {
      prefetch_row(table, search.states, head);
      const std::uint32_t first_edge = search.states[head] * table.symbol_count;
      for (const std::uint32_t symbol : symbols) {
        const StateId target = table.targets[first_edge + symbol];
        if (search.indexes[target] != kNoState) continue;
        search.indexes[target] = search.states.size();
        search.tree_edges[target] = first_edge + symbol;
        search.states.push_back(target);
      }
    }
  }
  return search;
}

SearchResult search_all_symbols(const DenseRows& table) {
  std::vector<std::uint32_t> symbols(table.symbol_count);
  std::iota(symbols.begin(), symbols.end(), 0);
  return search_breadth_first(table, symbols);
}

/// Appends a state with the label and targets of `state`, and returns it.
StateId append_copy(StateId state, DenseRows& table) {
  const StateId copy = table.get_row_count();
  table.labels.push_back(table.labels[state]);
  table.targets.resize(table.targets.size() + table.symbol_count);
  std::ranges::copy(table.get_row(state), table.get_row(copy).begin());
  return copy;
}

/// Adds the rule `PATTERN\n[CLASS]{length}`, with a random class and length, shortened so that the table
/// stays within `state_limit`. A new state is a position in the repeat and the Aho-Corasick state of the text
/// since its start. The class includes the filler symbol, a run of which tells any two positions apart.
void add_repeat(StateId pattern_state, Label repeat_label, StateId state_limit, RandomStream& random,
                DenseRows& table) {
  std::vector<std::uint32_t> symbols{kFillerSymbol};
  for (std::uint32_t letter = kFirstLetter; letter < table.symbol_count; ++letter) {
    if (random.draw_uniform(100) < kRepeatLetterPercent) symbols.push_back(letter);
  }
  const std::uint32_t length =
      kMinRepeatLength + random.draw_uniform(kMaxRepeatLength - kMinRepeatLength + 1);
  const StateId max_width = std::max<StateId>(1, state_limit * kRepeatStatePercent / 100 / length);
  SearchResult members = search_breadth_first(table, symbols);
  while (members.states.size() > max_width) {
    symbols.erase(symbols.begin() + 1);
    members = search_breadth_first(table, symbols);
  }
  const auto get_width = [&](std::size_t position) {
    return members.level_ends[std::min(position, members.level_ends.size() - 1)];
  };

  table.get_row(pattern_state)[kNewlineSymbol] = table.get_row_count();
  for (std::uint32_t position = 0;; ++position) {
    const StateId next_position_start = table.get_row_count() + get_width(position);
    const bool is_last = position == length || next_position_start + get_width(position + 1) > state_limit;
    for (StateId index = 0; index < get_width(position); ++index) {
      const std::span<StateId> row = table.get_row(append_copy(members.states[index], table));
      if (is_last) {
        table.labels.back() |= repeat_label;
        continue;
      }
      for (const std::uint32_t symbol : symbols)
        row[symbol] = next_position_start + members.indexes[row[symbol]];
    }
    if (is_last) return;
  }
}

/// Grows the table to `state_count` with copies of paths, like those that a compiler leaves for the branches
/// of an alternation. Only edges outside a spanning tree are redirected, so every state stays reachable.
void add_equivalent_states(StateId state_count, RandomStream& random, DenseRows& table) {
  std::vector<std::uint32_t> tree_edges = search_all_symbols(table).tree_edges;
  const auto is_tree_edge = [&](std::uint32_t edge) { return tree_edges[table.targets[edge]] == edge; };
  const auto draw_other_edge = [&] {
    while (true) {
      const std::uint32_t edge = random.draw_uniform(table.targets.size());
      if (edge % table.symbol_count != kNewlineSymbol && !is_tree_edge(edge)) return edge;
    }
  };
  std::vector<std::uint32_t> next_edges;
  while (table.get_row_count() < state_count) {
    const std::uint32_t edge =
        next_edges.empty() ? draw_other_edge() : next_edges[random.draw_uniform(next_edges.size())];
    const StateId original = table.targets[edge];
    const StateId copy = append_copy(original, table);
    next_edges.clear();
    for (std::uint32_t symbol = kFirstLetter; symbol < table.symbol_count; ++symbol) {
      if (is_tree_edge(original * table.symbol_count + symbol)) {
        next_edges.push_back(copy * table.symbol_count + symbol);
      }
    }
    table.targets[edge] = copy;
    tree_edges.push_back(edge);
  }
}

/// Moves state s to `new_states[s]`, in place.
void renumber_states(std::vector<StateId> new_states, DenseRows& table) {
  for (StateId& target : table.targets) target = new_states[target];
  std::vector<StateId> cycle;
  for (StateId state = 0; state < new_states.size(); ++state) {
    cycle.clear();
    for (; new_states[state] != state; std::swap(new_states[state], new_states[cycle.back()])) {
      cycle.push_back(new_states[state]);
    }
    for (std::size_t index = 0; index < cycle.size(); ++index) {
      prefetch_row(table, cycle, index);
      std::ranges::swap_ranges(table.get_row(state), table.get_row(cycle[index]));
      std::swap(table.labels[state], table.labels[cycle[index]]);
    }
  }
}

}  // namespace

IdsMatcher build_ids_matcher(StateId state_count, StateId minimal_state_count, std::uint32_t symbol_count,
                             std::uint64_t seed) {
  RandomStream random(seed, 0);
  DenseRows table{.symbol_count = symbol_count};
  table.targets.reserve(std::size_t{state_count} * symbol_count);

  const StateId repeat_state_count =
      minimal_state_count < kMinStateCountForRepeats ? 0 : minimal_state_count * kRepeatStatePercent / 100;
  const std::vector<StateId> pattern_states =
      build_aho_corasick(minimal_state_count - repeat_state_count, random, table);
  // Repeats start with the last patterns, and dot-star rules use the first ones.
  for (Label repeat = 1; table.get_row_count() < minimal_state_count; ++repeat) {
    add_repeat(pattern_states.at(pattern_states.size() - repeat), repeat << kPatternLabelBits,
               minimal_state_count, random, table);
  }
  add_equivalent_states(state_count, random, table);

  SearchResult search = search_all_symbols(table);
  renumber_states(std::move(search.indexes), table);
  return {std::move(table), std::move(search.level_ends)};
}

}  // namespace dfamin
