#include "tests/verify/naive_proof.h"

#include <numeric>

#include "tests/support/moore.h"
#include "tests/verify/naive_refinement.h"

namespace dfamin {
namespace {

/// Unreachable states get depth 1.
std::vector<SearchDepth> find_search_depths(const Automaton& input) {
  std::vector<SearchDepth> depths = compute_distances(input);
  std::ranges::replace(depths, kNoState, 1);
  return depths;
}

}  // namespace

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

std::vector<RoundRule> draw_rules(std::mt19937& random) {
  std::vector<RoundRule> rules;
  for (std::uint32_t round = 1 + random() % 2; round <= 5; round += 1 + random() % 3)
    rules.push_back({round, static_cast<JumpRule>(random() % 2)});
  return rules;
}

Proof build_proof(const Automaton& input, std::vector<RoundRule> rules, std::uint32_t seed) {
  MooreResult result = minimize_with_moore(input);
  Proof proof{input, std::move(result.output), std::move(result.state_map), find_search_depths(input),
              {},    std::move(rules)};
  std::mt19937 random(seed);
  refine_output(proof, random);
  return proof;
}

Proof claim_minimal(const Automaton& input, std::vector<Lineage> lineage) {
  std::vector<StateId> state_map(input.shape.state_count);
  std::iota(state_map.begin(), state_map.end(), 0);
  Proof proof{input, input, state_map, find_search_depths(input), std::move(lineage)};
  proof.records.resize(state_map.size());
  return proof;
}

void set_record(Proof& proof, StateId state, const CertificateRecord& record) {
  const auto get_key = [](const CertificateRecord& other) {
    return std::tuple(other.round, other.kind, other.lane);
  };
  std::vector<CertificateRecord>& records = proof.records[state];
  std::erase_if(records, [&](const CertificateRecord& other) { return get_key(other) == get_key(record); });
  records.insert(std::ranges::lower_bound(records, get_key(record), {}, get_key), record);
}

}  // namespace dfamin
