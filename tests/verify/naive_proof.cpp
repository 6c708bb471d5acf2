#include "tests/verify/naive_proof.h"

#include <map>
#include <numeric>

#include "base/hash.h"
#include "tests/support/moore.h"

namespace dfamin {
namespace {

using Signature = std::vector<StateId>;

/// Unreachable states get depth 1.
std::vector<SearchDepth> find_search_depths(const Automaton& input) {
  std::vector<SearchDepth> depths = compute_distances(input);
  std::ranges::replace(depths, kNoState, 1);
  return depths;
}

void choose_parameters(const Automaton& output, const std::vector<StateId>& blocks, std::mt19937& random,
                       Jump& jump) {
  jump.symbol = random() % output.shape.symbol_count;
  std::vector<JumpRecord> parameters(blocks.size());
  for (JumpRecord& record : parameters) {
    const bool is_distance = jump.rule == JumpRule::kDistance;
    if (random() % 3 == 0) {
      record.value = std::uint64_t{random() % 12} << 32 | random() % 3;
    } else {
      record = {static_cast<std::uint32_t>(random() % (is_distance ? 8 : 1000)), random() % 4 == 0 ? 1U : 0U};
    }
  }
  for (const StateId block : blocks) jump.records.push_back(parameters[block]);
  solve_jump(output, jump);
}

/// Names each block by one of its states, which therefore keeps the block in every split. Returns whether
/// any block was split.
bool split_blocks(std::uint32_t round, const std::vector<Signature>& signatures, std::vector<StateId>& blocks,
                  std::vector<Lineage>& lineage) {
  std::map<std::pair<StateId, Signature>, StateId> children;
  for (StateId state = 0; state < blocks.size(); ++state) {
    const StateId parent = blocks[state];
    if (signatures[state] == signatures[parent]) continue;
    blocks[state] = children.try_emplace({parent, signatures[state]}, state).first->second;
    lineage[blocks[state]] = {parent, round};
  }
  return !children.empty();
}

void build_lineage(Proof& proof, std::mt19937& random) {
  const Automaton& output = proof.output;
  std::vector<StateId> blocks(output.shape.state_count, random() % output.shape.state_count);
  proof.lineage.resize(blocks.size());
  std::size_t remaining_jump_count = proof.jumps.size();
  for (std::uint32_t round = 0;; ++round) {
    std::vector<Signature> signatures;
    for (StateId state = 0; state < blocks.size(); ++state) {
      signatures.push_back({output.rows.labels[state]});
      for (const StateId target : output.rows.get_row(state)) signatures[state].push_back(blocks[target]);
    }
    if (const auto jump = std::ranges::find(proof.jumps, round, &Jump::round); jump != proof.jumps.end()) {
      choose_parameters(output, blocks, random, *jump);
      for (StateId state = 0; state < blocks.size(); ++state) {
        signatures[state].push_back(jump->records[state].value >> 32);
        signatures[state].push_back(jump->records[state].value);
      }
      --remaining_jump_count;
    }
    if (!split_blocks(round, signatures, blocks, proof.lineage) && remaining_jump_count == 0) return;
  }
}

/// Raises the values until they are stable.
void solve_distances(const Automaton& output, std::vector<JumpRecord>& records) {
  constexpr std::uint64_t kUnitLength = std::uint64_t{1} << 32;
  for (JumpRecord& record : records) {
    if (record.is_active())
      record.value = record.source_tag == 0 ? 0 : record.parameter * kUnitLength + record.source_tag;
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (StateId state = 0; state < records.size(); ++state) {
      JumpRecord& record = records[state];
      for (const StateId target : output.rows.get_row(state)) {
        const std::uint64_t value = records[target].value - kUnitLength;
        if (records[target].value / kUnitLength <= record.parameter || value <= record.value) continue;
        record.value = value;
        has_changed = true;
      }
    }
  }
}

/// Sums the series along the path from `state`. That of a cycle is geometric.
std::uint64_t compute_path_hash(const Automaton& output, const Jump& jump, StateId state) {
  std::map<StateId, std::pair<Uint128, Uint128>> visits;
  Uint128 sum = 0;
  Uint128 factor = 1;
  for (; jump.records[state].is_active(); state = output.rows.get_row(state)[jump.symbol]) {
    const auto [visit, is_new] = visits.try_emplace(state, sum, factor);
    if (!is_new) {
      // The value v of `state` solves old_sum + old_factor * v = sum + factor * v.
      const auto [old_sum, old_factor] = visit->second;
      const Uint128 inverse = raise_to_power(kPathHashModulus + old_factor - factor, kPathHashModulus - 2);
      return (sum + factor * ((kPathHashModulus + sum - old_sum) * inverse % kPathHashModulus)) %
             kPathHashModulus;
    }
    sum = (sum + factor * jump.records[state].parameter) % kPathHashModulus;
    factor = factor * kPathHashMultiplier % kPathHashModulus;
  }
  return (sum + factor * jump.records[state].value) % kPathHashModulus;
}

}  // namespace

std::uint64_t raise_to_power(std::uint64_t base, std::uint64_t exponent) {
  if (exponent == 0) return 1;
  const Uint128 root = raise_to_power(base, exponent / 2);
  return root * root % kPathHashModulus * (exponent % 2 == 0 ? 1 : base) % kPathHashModulus;
}

Automaton make_automaton(const std::vector<std::vector<StateId>>& rows) {
  const std::uint32_t symbol_count = rows[0].size() - 1;
  Automaton automaton{{static_cast<StateId>(rows.size()), symbol_count, 0}, {symbol_count}};
  for (const std::vector<StateId>& row : rows) {
    automaton.rows.labels.push_back(row[0]);
    automaton.rows.targets.append(std::span(row).subspan(1));
  }
  return automaton;
}

Automaton generate_automaton(std::mt19937& random, StateId max_state_count) {
  const StateId copy_count = 1 + random() % 3;
  const StateId base_count = 1 + random() % (max_state_count / copy_count);
  const std::size_t symbol_count = random() % 8 == 0 ? 70 : 1 + random() % 5;
  std::vector<std::vector<StateId>> rows(base_count * copy_count);
  for (StateId state = 0; state < rows.size(); ++state) {
    std::vector<StateId>& row = rows[state];
    row = state == 0 ? std::vector<StateId>(1 + symbol_count)
                     : rows[state < base_count ? state - 1 : state - base_count];
    if (state < base_count) row[0] = random() % 6 == 0 ? 1 + random() % 2 : 0;
    for (StateId& target : std::span(row).subspan(1)) {
      if (random() % 3 == 0) continue;
      target = (state < base_count ? random() : target) % base_count + random() % copy_count * base_count;
    }
  }
  Automaton automaton = make_automaton(rows);
  automaton.shape.start_state = random() % rows.size();
  return automaton;
}

Proof build_proof(const Automaton& input, std::vector<Jump> jumps, std::uint32_t seed) {
  MooreResult result = minimize_with_moore(input);
  Proof proof{input, std::move(result.output), std::move(result.state_map), find_search_depths(input),
              {},    std::move(jumps)};
  std::mt19937 random(seed);
  build_lineage(proof, random);
  return proof;
}

Proof claim_minimal(const Automaton& input, std::vector<Lineage> lineage) {
  std::vector<StateId> state_map(input.shape.state_count);
  std::iota(state_map.begin(), state_map.end(), 0);
  return {input, input, state_map, find_search_depths(input), std::move(lineage)};
}

void solve_jump(const Automaton& output, Jump& jump) {
  if (jump.rule == JumpRule::kDistance) return solve_distances(output, jump.records);
  for (StateId state = 0; state < jump.records.size(); ++state) {
    if (jump.records[state].is_active()) jump.records[state].value = compute_path_hash(output, jump, state);
  }
}

}  // namespace dfamin
