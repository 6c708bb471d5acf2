// The test oracle: Moore's algorithm with exact signatures, and nothing in common with the engine.
#pragma once

#include <bit>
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

/// Finds states with equal signatures, which consist of a label and the blocks of the targets.
class SignatureTable {
 public:
  /// `blocks` must stay unchanged.
  SignatureTable(const DenseRows& rows, const std::vector<StateId>& blocks)
      : rows_(rows), blocks_(blocks), slots_(std::bit_ceil(2 * blocks.size()), {0, kNoState}) {}

  /// Returns the first inserted state that has the signature of `state` and passes `is_equal`, or else
  /// inserts and returns `state`. `hash` is equal for all states that pass.
  StateId insert_state(StateId state, std::uint64_t hash, auto is_equal) {
    const auto get_block = [&](StateId target) { return blocks_[target]; };
    hash = hash * 31 + rows_.labels[state];
    for (const StateId target : rows_.get_row(state)) hash = hash * 0x9E3779B1 + get_block(target);
    for (std::size_t slot = mix_bits(hash);; ++slot) {
      auto& [other_hash, other] = slots_[slot % slots_.size()];
      if (other == kNoState) {
        other_hash = hash;
        return other = state;
      }
      if (other_hash == hash && rows_.labels[other] == rows_.labels[state] && is_equal(other) &&
          std::ranges::equal(rows_.get_row(other), rows_.get_row(state), {}, get_block, get_block))
        return other;
    }
  }

 private:
  const DenseRows& rows_;
  const std::vector<StateId>& blocks_;
  std::vector<std::pair<std::uint64_t, StateId>> slots_;
};

/// Returns the number of states in each block. Ignores kNoState.
inline std::vector<StateCount> count_members(const std::vector<StateId>& blocks) {
  std::vector<StateCount> sizes(blocks.size());
  for (const StateId block : blocks) {
    if (block != kNoState) ++sizes[block];
  }
  return sizes;
}

inline MooreResult minimize_with_moore(const Automaton& input) {
  const std::vector<bool> is_reachable = find_reachable_with_queue(input);
  MooreResult result;
  std::vector<StateId> blocks(input.shape.state_count, 0);
  std::vector<StateId> representatives;
  for (std::uint32_t round = 0;; ++round) {
    const std::size_t old_block_count = representatives.size();
    SignatureTable signatures(input.rows, blocks);
    const std::vector<StateCount> sizes = count_members(blocks);
    std::vector<StateId> new_blocks(blocks.size(), kNoState);
    representatives.clear();
    for (StateId state = 0; state < blocks.size(); ++state) {
      if (!is_reachable[state]) continue;
      // A state that is alone in its block stays alone.
      const StateId first =
          sizes[blocks[state]] == 1 ? state : signatures.insert_state(state, 0, [](StateId) { return true; });
      new_blocks[state] = first == state ? representatives.size() : new_blocks[first];
      if (first == state) representatives.push_back(state);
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
