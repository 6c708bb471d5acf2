// The test oracle: Moore's algorithm with exact signatures, and nothing in common with the engine.
#pragma once

#include <map>
#include <vector>

#include "rows/ids.h"

namespace dfamin {

struct MooreResult {
  Automaton output;
  std::vector<StateId> state_map;
  std::uint32_t round_count = 0;  ///< The rounds that split a block, after the split by label.
};

inline std::vector<bool> find_reachable_with_queue(const Automaton& input) {
  std::vector<bool> is_reachable(input.shape.state_count);
  std::vector<StateId> queue{to_id(input.shape.start_state)};
  is_reachable[input.shape.start_state] = true;
  for (std::size_t head = 0; head < queue.size(); ++head) {
    for (const StateId target : input.rows.get_row(queue[head])) {
      if (!is_reachable[target]) queue.push_back(target);
      is_reachable[target] = true;
    }
  }
  return is_reachable;
}

inline MooreResult minimize_with_moore(const Automaton& input) {
  const std::vector<bool> is_reachable = find_reachable_with_queue(input);
  MooreResult result;
  std::vector<StateId> blocks(input.shape.state_count, 0);
  std::vector<StateId> representatives;
  for (std::uint32_t round = 0;; ++round) {
    const std::size_t old_block_count = representatives.size();
    std::map<std::vector<StateId>, StateId> numbers;
    std::vector<StateId> new_blocks(blocks.size(), kNoState);
    representatives.clear();
    for (StateId state = 0; state < blocks.size(); ++state) {
      if (!is_reachable[state]) continue;
      std::vector<StateId> signature{input.rows.labels[state]};
      for (const StateId target : input.rows.get_row(state)) signature.push_back(blocks[target]);
      const auto [entry, is_new] = numbers.emplace(std::move(signature), representatives.size());
      if (is_new) representatives.push_back(state);
      new_blocks[state] = entry->second;
    }
    blocks = new_blocks;
    if (representatives.size() == old_block_count) break;
    result.round_count = round;
  }
  result.output.shape = {static_cast<StateId>(representatives.size()), input.shape.symbol_count,
                         blocks[input.shape.start_state]};
  result.output.rows.symbol_count = input.shape.symbol_count;
  for (const StateId state : representatives) {
    result.output.rows.labels.push_back(input.rows.labels[state]);
    for (const StateId target : input.rows.get_row(state))
      result.output.rows.targets.push_back(blocks[target]);
  }
  result.state_map = std::move(blocks);
  return result;
}

/// Returns the distances from the start, or kNoState.
inline std::vector<SearchDepth> compute_distances(const Automaton& input) {
  std::vector<SearchDepth> distances(input.shape.state_count, kNoState);
  std::vector<StateId> queue{to_id(input.shape.start_state)};
  distances[queue[0]] = 0;
  for (std::size_t head = 0; head < queue.size(); ++head) {
    for (const StateId target : input.rows.get_row(queue[head])) {
      if (distances[target] != kNoState) continue;
      distances[target] = distances[queue[head]] + 1;
      queue.push_back(target);
    }
  }
  return distances;
}

}  // namespace dfamin
