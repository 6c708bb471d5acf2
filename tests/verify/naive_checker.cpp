#include "tests/verify/naive_checker.h"

#include <map>
#include <set>
#include <unordered_set>

#include "tests/verify/naive_refinement.h"

namespace dfamin {
namespace {

using Signature = std::vector<std::uint64_t>;

struct SignatureHash {
  std::size_t operator()(const Signature& signature) const {
    return std::hash<std::string_view>()(view_as_text(std::as_bytes(std::span(signature))));
  }
};

constexpr std::uint32_t kRoundLimit = UINT32_MAX - 1;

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
    std::uint32_t round_limit = kRoundLimit;
    for (std::uint32_t depth = 0; origin.parent != kNoState; origin = lineage[origin.parent]) {
      if (origin.parent >= lineage.size() || origin.birth_round >= round_limit || ++depth > kMaxLineageDepth)
        return false;
      round_limit = origin.birth_round;
    }
  }
  return std::ranges::count_if(lineage, [](const Lineage& origin) { return origin.parent == kNoState; }) == 1;
}

bool has_valid_rules(const Proof& proof) {
  std::uint32_t previous_round = 0;
  return std::ranges::all_of(proof.rules, [&](const RoundRule& rule) {
    const auto is_valid_lane = [&](PathLane lane) {
      return (lane.symbol < proof.output.shape.symbol_count || lane.symbol == kAddendSymbol) &&
             lane.next_lane < rule.lanes.size();
    };
    const bool has_valid_lanes = rule.rule == JumpRule::kDistance
                                     ? rule.lanes.empty()
                                     : rule.rule == JumpRule::kPathHash && !rule.lanes.empty() &&
                                           rule.lanes.size() <= kMaxLaneCount &&
                                           std::ranges::all_of(rule.lanes, is_valid_lane);
    return has_valid_lanes && rule.round > std::exchange(previous_round, rule.round) &&
           rule.round < kRoundLimit;
  });
}

bool has_valid_records(const Proof& proof) {
  return proof.rules.empty() || std::ranges::all_of(proof.records, [&](const auto& records) {
           std::set<std::tuple<std::uint32_t, RecordKind, std::uint16_t>> keys;
           return std::ranges::all_of(records, [&](const CertificateRecord& record) {
             return keys.emplace(record.round, record.kind, record.lane).second &&
                    std::ranges::count(proof.rules, record.round, &RoundRule::round) == 1 &&
                    (record.kind == RecordKind::kValue
                         ? record.lane < kMaxLaneCount
                         : record.kind < RecordKind::kValue && record.lane == 0);
           });
         });
}

/// Follows the definitions of automaton/certificate.h.
class MinimalityChecker {
 public:
  explicit MinimalityChecker(const Proof& proof) : proof_(proof) {}

  ViolationCounts count_violations() {
    std::map<std::pair<StateId, std::int64_t>, std::unordered_set<Signature, SignatureHash>> splits;
    std::vector<std::int64_t> last_rounds(proof_.lineage.size(), -1);
    for (StateId state = 0; state < proof_.lineage.size(); ++state) {
      const StateId parent = proof_.lineage[state].parent;
      const std::int64_t round = proof_.lineage[state].birth_round;
      if (parent == kNoState) continue;
      for (const StateId open_state : {state, parent})
        last_rounds[open_state] = std::max(last_rounds[open_state], round);
      record_violation(kEqualLabels,
                       round > 0 && proof_.output.rows.labels[state] != proof_.output.rows.labels[parent]);
      // Before round 0, every target is in the root block.
      record_violation(kEqualTargets,
                       round > 1 && list_blocks(state, round - 2) != list_blocks(parent, round - 2));
      record_violation(kEqualResults, compute_result(state, round - 1) != compute_result(parent, round - 1));
      auto& signatures = splits[{parent, round}];
      if (signatures.empty()) signatures.insert(compute_signature(parent, round));
      record_violation(kDistinctSignatures, !signatures.insert(compute_signature(state, round)).second);
    }
    for (StateId state = 0; state < proof_.lineage.size(); ++state) {
      for (const RoundRule& rule : proof_.rules) {
        if (rule.round <= last_rounds[state] && find_block(state, rule.round) == state)
          check_equation(state, rule);
      }
    }
    return counts_;
  }

 private:
  void record_violation(MinimalityCheck check, bool is_violated) { counts_[check] += is_violated ? 1 : 0; }

  StateId find_block(StateId state, std::int64_t round) const {
    while (proof_.lineage[state].parent != kNoState && proof_.lineage[state].birth_round > round)
      state = proof_.lineage[state].parent;
    return state;
  }

  Signature list_blocks(StateId state, std::int64_t round) const {
    Signature blocks;
    blocks.reserve(proof_.output.shape.symbol_count + 2);
    for (const StateId target : proof_.output.rows.get_row(state))
      blocks.push_back(find_block(target, round));
    return blocks;
  }

  std::optional<std::uint64_t> find_record(StateId state, std::uint32_t round, RecordKind kind,
                                           std::uint32_t lane = 0) const {
    const StateId block = find_block(state, kind == RecordKind::kValue ? round : round - 1);
    for (const CertificateRecord& record : proof_.records[block]) {
      if (record.round == round && record.kind == kind && record.lane == lane) return record.value;
    }
    return std::nullopt;
  }

  /// Returns the distance of each state in `round`, which has a rule.
  const std::vector<std::uint64_t>& get_distances(std::uint32_t round) {
    std::vector<std::uint64_t>& distances = distances_[round];
    for (StateId state = distances.size(); state < proof_.lineage.size(); ++state) {
      distances.push_back(std::max(find_record(state, round, RecordKind::kSource).value_or(0),
                                   find_record(state, round, RecordKind::kValue).value_or(0)));
    }
    return distances;
  }

  Signature compute_result(StateId state, std::int64_t round) {
    const auto rule = std::ranges::find(proof_.rules, round, &RoundRule::round);
    if (rule == proof_.rules.end()) return {};
    const std::span<const StateId> targets = proof_.output.rows.get_row(state);
    Signature result;
    for (const PathLane lane : rule->lanes) {
      const std::uint64_t addend = find_record(state, rule->round, RecordKind::kAddend).value_or(0);
      const auto value =
          find_record(follow_lane(targets, lane, addend), rule->round, RecordKind::kValue, lane.next_lane);
      record_violation(kSuccessorPresence, !value);
      result.push_back(value.value_or(0));
    }
    if (rule->rule == JumpRule::kPathHash) return result;
    std::uint64_t distance = find_record(state, rule->round, RecordKind::kSource).value_or(0);
    const std::uint64_t floor = find_record(state, rule->round, RecordKind::kFloor).value_or(0);
    const std::vector<std::uint64_t>& distances = get_distances(rule->round);
    for (const StateId target : targets) {
      const std::uint64_t value = distances[target];
      if (value / kDistanceLengthUnit > floor) distance = std::max(distance, value - kDistanceLengthUnit);
    }
    return {distance};
  }

  Signature compute_signature(StateId state, std::int64_t round) {
    Signature signature = list_blocks(state, round - 1);
    std::ranges::copy(compute_result(state, round), std::back_inserter(signature));
    if (round == 0) signature.push_back(proof_.output.rows.labels[state]);
    return signature;
  }

  void check_equation(StateId state, const RoundRule& rule) {
    const Signature result = compute_result(state, rule.round);
    if (rule.rule == JumpRule::kDistance) {
      const std::uint64_t distance = get_distances(rule.round)[state];
      record_violation(kDistanceEquation,
                       distance != result[0] && std::max(distance, result[0]) >= kDistanceLengthUnit);
    }
    for (std::uint32_t lane = 0; lane < rule.lanes.size(); ++lane) {
      const auto value = find_record(state, rule.round, RecordKind::kValue, lane);
      const Uint128 addend = find_record(state, rule.round, RecordKind::kAddend).value_or(0);
      record_violation(
          kPathHashEquation,
          value && *value != (addend + Uint128{kPathHashMultiplier} * result[lane]) % kPathHashModulus);
    }
  }

  const Proof& proof_;
  ViolationCounts counts_{};
  std::map<std::uint32_t, std::vector<std::uint64_t>> distances_;  ///< By round.
};

}  // namespace

std::optional<ViolationCounts> count_violations(const Proof& proof) {
  if (!is_valid_lineage(proof.lineage) || !has_valid_rules(proof) || !has_valid_records(proof))
    return std::nullopt;
  return MinimalityChecker(proof).count_violations();
}

bool is_valid_proof(const Proof& proof) {
  return has_valid_numbering(proof) && is_homomorphism(proof) && proves_reachability(proof) &&
         count_violations(proof) == ViolationCounts{};
}

}  // namespace dfamin
