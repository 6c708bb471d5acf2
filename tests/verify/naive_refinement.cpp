#include "tests/verify/naive_refinement.h"

#include <numeric>

#include "tests/support/moore.h"

namespace dfamin {
namespace {

/// By state, then by lane.
using Values = std::vector<std::vector<std::uint64_t>>;

/// Those of one block in one round.
struct Parameters {
  std::uint64_t source = 0;
  std::uint64_t floor = 0;
  std::uint64_t addend = 0;
  std::optional<std::uint64_t> fixed_value;  ///< Only for a block of one state.
};

class Refinement {
 public:
  Refinement(Proof& proof, std::mt19937& random, bool has_faults)
      : proof_(proof),
        output_(proof.output),
        random_(random),
        has_faults_(has_faults),
        blocks_(output_.shape.state_count, random() % output_.shape.state_count) {
    proof.lineage.assign(blocks_.size(), {});
    proof.records.assign(blocks_.size(), {});
  }

  void run_rounds() {
    auto rule = proof_.rules.begin();
    for (std::uint32_t round = 0;; ++round) {
      const bool has_rule = rule != proof_.rules.end() && rule->round == round;
      const Values values = has_rule ? solve_equation(*rule) : Values(blocks_.size());
      const bool has_split = split_blocks(round, values);
      if (has_rule) record_values(*rule++, values);
      if (has_split || has_rule || rule != proof_.rules.end()) continue;
      for (StateId state = 0; state < blocks_.size(); ++state) {
        if (blocks_[state] != state) proof_.lineage[state] = {blocks_[state], round};
      }
      return;
    }
  }

 private:
  std::uint32_t draw_below(std::size_t limit) { return random_() % limit; }
  std::uint64_t draw_distance() { return draw_below(9) * kDistanceLengthUnit + draw_below(3); }
  const Parameters& get_parameters(StateId state) const { return parameters_[parameter_blocks_[state]]; }
  StateId get_successor(StateId state, PathLane lane) const {
    return follow_lane(output_.rows.get_row(state), lane, get_parameters(state).addend);
  }

  void draw_lanes(RoundRule& rule) {
    rule.lanes.resize(draw_below(2) == 0 ? 1 : 1 + draw_below(draw_below(16) == 0 ? kMaxLaneCount : 3));
    for (PathLane& lane : rule.lanes)
      lane = draw_lane(random_, output_.shape.symbol_count, rule.lanes.size());
  }

  void draw_parameters(const RoundRule& rule) {
    const std::vector<StateCount> sizes = count_members(blocks_);
    parameter_blocks_ = blocks_;
    parameters_.assign(blocks_.size(), {});
    for (StateId block = 0; block < blocks_.size(); ++block) {
      if (sizes[block] == 0) continue;
      auto& [source, floor, addend, fixed_value] = parameters_[block];
      if (rule.rule == JumpRule::kPathHash) {
        addend = draw_below(2) * (1 + block);
      } else {
        source = draw_below(3) == 0 ? draw_distance() : 0;
        floor = draw_below(4) == 0 ? draw_below(6) : 0;
      }
      if (sizes[block] == 1 && draw_below(2) == 0) fixed_value = std::max(source, draw_distance());
      for (const auto& [kind, value] : {std::pair{RecordKind::kSource, source},
                                        {RecordKind::kFloor, floor},
                                        {RecordKind::kAddend, addend}}) {
        if (value != 0) proof_.records[block].push_back({rule.round, kind, 0, value});
      }
    }
  }

  /// Raises the values until they are stable.
  Values solve_distances() const {
    Values values(blocks_.size());
    for (StateId state = 0; state < blocks_.size(); ++state)
      values[state] = {get_parameters(state).fixed_value.value_or(get_parameters(state).source)};
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (StateId state = 0; state < blocks_.size(); ++state) {
        if (get_parameters(state).fixed_value) continue;
        for (const StateId target : output_.rows.get_row(state)) {
          const std::uint64_t value = values[target][0];
          if (value / kDistanceLengthUnit <= get_parameters(state).floor ||
              value - kDistanceLengthUnit <= values[state][0])
            continue;
          values[state][0] = value - kDistanceLengthUnit;
          has_changed = true;
        }
      }
    }
    return values;
  }

  /// Follows the path from `state` in `lane` to a known value or around a cycle, and then sets its values
  /// backward.
  void solve_path(const RoundRule& rule, StateId state, std::uint32_t lane, Values& values) const {
    constexpr std::uint64_t kOnPath = UINT64_MAX - 1;
    std::vector<std::pair<StateId, std::uint32_t>> path;
    for (; values[state][lane] == UINT64_MAX; lane = rule.lanes[lane].next_lane) {
      values[state][lane] = kOnPath;
      path.emplace_back(state, lane);
      state = get_successor(state, rule.lanes[lane]);
    }
    const auto extend_value = [&](StateId source, Uint128 value) -> std::uint64_t {
      return (get_parameters(source).addend + kPathHashMultiplier * value) % kPathHashModulus;
    };
    std::uint64_t value = values[state][lane];
    if (value == kOnPath) {
      // The value v of the cycle's first state solves v = sum + multiplier^length * v.
      const std::size_t first = std::ranges::find(path, std::pair(state, lane)) - path.begin();
      Uint128 sum = 0;
      for (std::size_t index = path.size(); index-- > first;) sum = extend_value(path[index].first, sum);
      const std::uint64_t divisor =
          1 + kPathHashModulus - raise_to_power(kPathHashMultiplier, path.size() - first);
      value = sum * raise_to_power(divisor, kPathHashModulus - 2) % kPathHashModulus;
    }
    for (; !path.empty(); path.pop_back())
      value = values[path.back().first][path.back().second] = extend_value(path.back().first, value);
  }

  Values solve_path_hashes(const RoundRule& rule) const {
    Values values(blocks_.size());
    for (StateId state = 0; state < blocks_.size(); ++state)
      values[state].assign(rule.lanes.size(), get_parameters(state).fixed_value.value_or(UINT64_MAX));
    for (StateId state = 0; state < blocks_.size(); ++state) {
      for (std::uint32_t lane = 0; lane < rule.lanes.size(); ++lane) solve_path(rule, state, lane, values);
    }
    return values;
  }

  Values solve_equation(RoundRule& rule) {
    if (rule.rule == JumpRule::kPathHash && rule.lanes.empty()) draw_lanes(rule);
    draw_parameters(rule);
    Values values = rule.rule == JumpRule::kDistance ? solve_distances() : solve_path_hashes(rule);
    if (has_faults_ && draw_below(2) == 0)
      values[draw_below(values.size())] = values[draw_below(values.size())];
    return values;
  }

  /// Names each block by one of its states, which therefore keeps the block in every split. Returns whether
  /// any block was split.
  bool split_blocks(std::uint32_t round, const Values& values) {
    const std::vector<StateId> old_blocks = blocks_;
    const std::vector<StateCount> sizes = count_members(old_blocks);
    SignatureTable signatures(output_.rows, old_blocks);
    const auto insert_state = [&](StateId state) {
      const std::uint64_t hash =
          mix_bits(std::reduce(values[state].begin(), values[state].end())) + old_blocks[state];
      return signatures.insert_state(state, hash, [&](StateId other) {
        return old_blocks[other] == old_blocks[state] && values[other] == values[state];
      });
    };
    for (StateId block = 0; block < blocks_.size(); ++block) {
      if (sizes[block] > 1) insert_state(block);
    }
    for (StateId state = 0; state < blocks_.size(); ++state) {
      const StateId parent = old_blocks[state];
      if (state != parent) blocks_[state] = insert_state(state);
      if (blocks_[state] != parent) proof_.lineage[blocks_[state]] = {parent, round};
    }
    return blocks_ != old_blocks;
  }

  /// Omits some of the values that no equation needs.
  void record_values(const RoundRule& rule, const Values& values) {
    std::vector<std::uint32_t> needed_lanes(blocks_.size());
    for (StateId state = 0; state < blocks_.size(); ++state) {
      for (const PathLane lane : rule.lanes)
        needed_lanes[blocks_[get_successor(state, lane)]] |= 1U << lane.next_lane;
    }
    for (StateId block = 0; block < blocks_.size(); ++block) {
      for (std::uint16_t lane = 0; blocks_[block] == block && lane < values[block].size(); ++lane) {
        const bool is_needed = rule.rule == JumpRule::kDistance ? values[block][0] >= kDistanceLengthUnit
                                                                : (needed_lanes[block] >> lane) % 2 == 1;
        if (is_needed || draw_below(4) == 0)
          proof_.records[block].push_back({rule.round, RecordKind::kValue, lane, values[block][lane]});
      }
    }
  }

  Proof& proof_;
  const Automaton& output_;
  std::mt19937& random_;
  bool has_faults_;
  std::vector<StateId> blocks_;
  std::vector<StateId> parameter_blocks_;  ///< Before the last round with a rule.
  std::vector<Parameters> parameters_;     ///< By block, for that round.
};

}  // namespace

void refine_output(Proof& proof, std::mt19937& random, bool has_faults) {
  Refinement(proof, random, has_faults).run_rounds();
}

PathLane draw_lane(std::mt19937& random, std::uint32_t symbol_count, std::size_t lane_count) {
  const std::uint32_t symbol = random() % (symbol_count + 1);
  return {symbol < symbol_count ? symbol : kAddendSymbol, static_cast<std::uint32_t>(random() % lane_count)};
}

std::uint64_t raise_to_power(std::uint64_t base, std::uint64_t exponent) {
  if (exponent == 0) return 1;
  const Uint128 root = raise_to_power(base, exponent / 2);
  return root * root % kPathHashModulus * (exponent % 2 == 0 ? 1 : base) % kPathHashModulus;
}

}  // namespace dfamin
