#include "tests/verify/naive_checker.h"

#include <map>
#include <set>

namespace dfamin {
namespace {

using Signature = std::vector<StateId>;

bool has_valid_numbering(const Proof& proof) {
  StateId next_state = 0;
  for (const StateId output_state : proof.state_map) {
    if (output_state != kNoState && output_state > next_state) return false;
    if (output_state == next_state) ++next_state;
  }
  const Shape& shape = proof.output.shape;
  return next_state == shape.state_count && shape.start_state < shape.state_count &&
         proof.state_map[proof.input.shape.start_state] == shape.start_state;
}

bool is_homomorphism(const Proof& proof) {
  for (const Automaton* automaton : {&proof.input, &proof.output}) {
    if (std::ranges::max(automaton->rows.targets) >= automaton->shape.state_count) return false;
  }
  const auto map_state = [&](StateId state) { return proof.state_map[state]; };
  for (StateId state = 0; state < proof.state_map.size(); ++state) {
    const StateId output_state = map_state(state);
    if (output_state == kNoState) continue;
    if (proof.input.rows.labels[state] != proof.output.rows.labels[output_state] ||
        !std::ranges::equal(proof.input.rows.get_row(state), proof.output.rows.get_row(output_state), {},
                            map_state)) {
      return false;
    }
  }
  return true;
}

bool proves_reachability(const Proof& proof) {
  const StateId start_state = proof.input.shape.start_state;
  const auto get_depth = [&](StateId state) {
    if (!proof.search_depths.empty()) return proof.search_depths[state];
    return state == start_state ? 0 : state + 1;
  };
  std::vector<bool> is_proved(proof.state_map.size());
  for (StateId state = 0; state < proof.state_map.size(); ++state) {
    for (const StateId target : proof.input.rows.get_row(state)) {
      if (proof.state_map[state] != kNoState && get_depth(state) < get_depth(target))
        is_proved[target] = true;
    }
  }
  is_proved[start_state] = get_depth(start_state) == 0;
  for (StateId state = 0; state < proof.state_map.size(); ++state) {
    if (proof.state_map[state] != kNoState && !is_proved[state]) return false;
  }
  return true;
}

bool is_valid_lineage(const std::vector<Lineage>& lineage) {
  for (Lineage origin : lineage) {
    std::uint32_t round_limit = std::numeric_limits<std::uint32_t>::max() - 1;
    for (; origin.parent != kNoState; origin = lineage[origin.parent]) {
      if (origin.parent >= lineage.size() || origin.birth_round >= round_limit) return false;
      round_limit = origin.birth_round;
    }
  }
  return std::ranges::count_if(lineage, [](const Lineage& origin) { return origin.parent == kNoState; }) == 1;
}

Signature list_fields(const JumpRecord& record) {
  return {record.parameter, record.source_tag, static_cast<std::uint32_t>(record.value >> 32),
          static_cast<std::uint32_t>(record.value)};
}

bool is_valid_jump(const Proof& proof, const Jump& jump) {
  if (jump.round == 0 || std::ranges::count(proof.jumps, jump.round, &Jump::round) != 1) return false;
  if (jump.symbol >= proof.output.shape.symbol_count) return false;
  Jump solved = jump;
  solve_jump(proof.output, solved);
  return std::ranges::equal(jump.records, solved.records, {}, list_fields, list_fields);
}

Signature compute_signature(const Proof& proof, StateId state, std::int64_t round) {
  if (round < -1) return {};
  Signature signature{proof.output.rows.labels[state]};
  for (StateId block : proof.output.rows.get_row(state)) {
    while (proof.lineage[block].parent != kNoState && proof.lineage[block].birth_round > round)
      block = proof.lineage[block].parent;
    signature.push_back(block);
  }
  for (const Jump& jump : proof.jumps) {
    if (jump.round <= round + 1)
      std::ranges::copy(list_fields(jump.records[state]), std::back_inserter(signature));
  }
  return signature;
}

Signature list_jump_parameters(const Proof& proof, StateId state, std::uint32_t round) {
  const auto jump = std::ranges::find(proof.jumps, round, &Jump::round);
  if (jump == proof.jumps.end()) return {};
  const JumpRecord& record = jump->records[state];
  return list_fields(record.is_active() ? JumpRecord{record.parameter, record.source_tag} : record);
}

bool has_valid_splits(const Proof& proof) {
  std::map<std::pair<StateId, std::int64_t>, std::set<Signature>> splits;
  for (StateId state = 0; state < proof.lineage.size(); ++state) {
    const StateId parent = proof.lineage[state].parent;
    const std::int64_t round = proof.lineage[state].birth_round;
    if (parent == kNoState) continue;
    if (compute_signature(proof, state, round - 2) != compute_signature(proof, parent, round - 2) ||
        list_jump_parameters(proof, state, round) != list_jump_parameters(proof, parent, round)) {
      return false;
    }
    std::set<Signature>& signatures = splits[{parent, round}];
    signatures.insert(compute_signature(proof, parent, round - 1));
    if (!signatures.insert(compute_signature(proof, state, round - 1)).second) return false;
  }
  return true;
}

}  // namespace

bool is_valid_proof(const Proof& proof) {
  return has_valid_numbering(proof) && is_homomorphism(proof) && proves_reachability(proof) &&
         is_valid_lineage(proof.lineage) &&
         std::ranges::all_of(proof.jumps, [&](const Jump& jump) { return is_valid_jump(proof, jump); }) &&
         has_valid_splits(proof);
}

}  // namespace dfamin
