#include "tests/engine/test_automata.h"

#include <array>
#include <numeric>
#include <sstream>
#include <vector>

namespace dfamin {
namespace {

Automaton allocate_automaton(StateId state_count, std::uint32_t symbol_count) {
  return {{state_count, symbol_count, 0},
          {symbol_count, Buffer<Label>(state_count, 0),
           Buffer<StateId>(std::size_t{state_count} * symbol_count, 0)}};
}

std::uint32_t choose_symbol_count(RandomEngine& random) {
  constexpr std::array<std::uint32_t, 12> kSymbolCounts = {1, 2, 2, 2, 3, 3, 4, 5, 8, 17, 64, 70};
  return kSymbolCounts[random() % kSymbolCounts.size()];
}

/// Returns 1 to 3 equivalent copies of each state, half of the time under a random numbering.
Automaton copy_and_scramble(RandomEngine& random, const Automaton& base) {
  const StateId base_count = base.shape.state_count;
  const StateId copy_count = 1 + random() % 3;
  Automaton result = allocate_automaton(base_count * copy_count, base.shape.symbol_count);
  std::vector<StateId> numbers(result.shape.state_count);
  std::iota(numbers.begin(), numbers.end(), 0);
  if (random() % 2 == 0) std::shuffle(numbers.begin(), numbers.end(), random);
  for (StateId state = 0; state < numbers.size(); ++state) {
    result.rows.labels[numbers[state]] = base.rows.labels[state / copy_count];
    std::ranges::transform(
        base.rows.get_row(state / copy_count), result.rows.get_row(numbers[state]).begin(),
        [&](std::size_t target) { return numbers[target * copy_count + random() % copy_count]; });
  }
  result.shape.start_state = numbers[0];
  return result;
}

}  // namespace

Automaton allocate_rows(StateId state_count, std::uint32_t symbol_count) {
  return {{state_count, symbol_count, 0},
          {symbol_count, Buffer<Label>(state_count, 0),
           Buffer<StateId>(std::size_t{state_count} * symbol_count)}};
}

Automaton parse_automaton(std::string_view text) {
  Automaton automaton;
  std::istringstream stream{std::string(text)};
  for (std::string token; stream >> token;) {
    if (token == "/") continue;
    (token.ends_with(':') ? automaton.rows.labels : automaton.rows.targets).push_back(std::stoul(token));
  }
  automaton.shape.state_count = automaton.rows.get_row_count();
  automaton.shape.symbol_count = automaton.rows.targets.size() / automaton.shape.state_count;
  automaton.rows.symbol_count = automaton.shape.symbol_count;
  return automaton;
}

Automaton make_shallow_automaton(RandomEngine& random, StateId max_state_count) {
  const StateId state_count = 1 + random() % max_state_count;
  Automaton base = allocate_automaton(state_count, choose_symbol_count(random));
  const std::uint64_t label_count = 1 + random() % (random() % 2 == 0 ? 3 : state_count);
  const std::uint64_t label_rarity = 1 + random() % 8;
  const std::uint64_t copy_percent = random() % 100;
  const std::uint64_t sink_percent = random() % 60;
  for (StateId state = 0; state < state_count; ++state) {
    if (random() % label_rarity == 0) base.rows.labels[state] = random() % label_count * 0x55555555;
    const std::span<StateId> row = base.rows.get_row(state);
    const std::span<StateId> similar_row = base.rows.get_row(random() % (state + 1));
    for (std::size_t symbol = 0; symbol < row.size(); ++symbol) {
      const StateId target = random() % 100 < sink_percent ? state_count - 1 : random() % state_count;
      row[symbol] = random() % 100 < copy_percent ? similar_row[symbol] : target;
    }
  }
  if (random() % 2 == 0) {
    for (StateId state = 1; state < state_count; ++state)
      base.rows.get_row(state - 1)[random() % base.shape.symbol_count] = state;
  }
  return copy_and_scramble(random, base);
}

Automaton make_dense_automaton(RandomEngine& random, StateId min_state_count) {
  const StateId state_count = min_state_count + random() % min_state_count;
  Automaton automaton = allocate_automaton(state_count, 40 + random() % 61);
  const StateId dense_count = random() % 2 == 0 ? state_count : state_count / 2;
  const std::uint64_t label_spacing = 2U << random() % 4;
  for (StateId state = 0; state < state_count; ++state) {
    automaton.rows.labels[state] = random() % label_spacing == 0 ? 1 : 0;
    for (StateId& target : automaton.rows.get_row(state)) {
      target = (state < dense_count + 16 ? random() : state + 1) % state_count;
    }
  }
  return automaton;
}

Automaton make_deep_automaton(RandomEngine& random, StateId max_depth) {
  const StateId depth = 2 + random() % max_depth;
  const StateId width = 1 + random() % 4;
  const std::uint32_t symbol_count = choose_symbol_count(random);
  Automaton base = allocate_automaton(depth * width, symbol_count);
  std::vector<std::uint64_t> edge_kinds(symbol_count);
  const std::uint64_t kind_count = 1 + random() % 7;
  std::generate(edge_kinds.begin() + 1, edge_kinds.end(), [&] { return random() % kind_count; });
  const bool is_literal = random() % 2 == 0;
  const bool is_cycle = random() % 4 == 0;
  const StateId label_period = random() % 3 == 0 ? 1 + random() % 5 : 1;
  for (StateId state = 0; state < base.shape.state_count; ++state) {
    const std::uint64_t layer = state / width;
    const std::uint64_t lane = state % width;
    const std::uint64_t next_layer =
        is_cycle ? (layer + 1) % depth : std::min<std::uint64_t>(layer + 1, depth - 1);
    base.rows.labels[state] = layer + 1 == depth ? 10 + random() % 3 : layer % label_period;
    const std::uint64_t rotation = is_literal ? random() % symbol_count : 0;
    for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol) {
      const std::array<std::uint64_t, 7> targets = {next_layer * width + lane,
                                                    random() % width,
                                                    lane,
                                                    next_layer * width + random() % width,
                                                    state,
                                                    state < width ? state : state - width,
                                                    random() % (state + 1)};
      base.rows.get_row(state)[(symbol + rotation) % symbol_count] = targets[edge_kinds[symbol]];
    }
  }
  return copy_and_scramble(random, base);
}

Automaton make_chain_of_hot_states(RandomEngine& random, StateId source_count) {
  constexpr StateId kChainLength = 24;
  const StateId last_state = source_count + kChainLength - 1;
  Automaton automaton = allocate_automaton(last_state + 1, 16);
  automaton.rows.labels[last_state] = 1;
  for (StateId state = 0; state <= last_state; ++state) {
    const std::span<StateId> row = automaton.rows.get_row(state);
    for (StateId& target : row) target = source_count + (state < source_count ? random() % kChainLength : 0);
    row[random() % row.size()] = std::min(state + 1, last_state);
  }
  return automaton;
}

void append_unreachable_states(RandomEngine& random, StateId count, Automaton& automaton) {
  automaton.shape.state_count += count;
  for (StateId row = 0; row < count; ++row) {
    automaton.rows.labels.push_back(random() % 2);
    for (std::uint32_t symbol = 0; symbol < automaton.shape.symbol_count; ++symbol)
      automaton.rows.targets.push_back(random() % automaton.shape.state_count);
  }
}

Automaton make_scrambled_cycles(RandomEngine& random, StateId cycle_length) {
  Automaton automaton = allocate_automaton(2 * cycle_length, 1);
  std::vector<StateId> states(automaton.shape.state_count);
  std::iota(states.begin(), states.end(), 0);
  std::shuffle(states.begin(), states.end(), random);
  for (StateId index = 0; index < states.size(); ++index) {
    automaton.rows.labels[states[index]] = random() % 2;
    automaton.rows.targets[states[index]] = states[(index + 2) % states.size()];
  }
  return automaton;
}

}  // namespace dfamin
