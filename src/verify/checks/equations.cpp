#include "verify/checks/equations.h"

#include "verify/kernels/record_search.h"
#include "verify/kernels/unrolled_loops.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

std::uint64_t drop_zero_length(std::uint64_t distance) {
  return distance & -static_cast<std::uint64_t>(distance >= kDistanceLengthUnit);
}

std::uint64_t extend_path_hash(std::uint64_t addend, std::uint64_t successor_value) {
  constexpr unsigned kBits = get_bit_width(kPathHashModulus);
  // 2^kBits is congruent to 1.
  const Uint128 value = addend + Uint128{kPathHashMultiplier} * successor_value;
  const std::uint64_t sum =
      (static_cast<std::uint64_t>(value) & kPathHashModulus) + static_cast<std::uint64_t>(value >> kBits);
  return sum % kPathHashModulus;
}

// The sum of extend_path_hash cannot overflow.
static_assert((Uint128{kPathHashMultiplier} + 1) * 8 + kPathHashModulus <= UINT64_MAX);

}  // namespace

inline EquationCheck::Blocks EquationCheck::find_blocks(std::uint32_t node_index, std::uint32_t rule) const {
  const Birth birth = get_birth(rule_index_.get_round(rule));
  const std::uint32_t after = forest_.find_ancestor(node_index, birth);
  const AncestorNode& node = forest_.nodes[after];
  // Here and below, masks replace unpredictable branches.
  const std::uint32_t before =
      after ^ (-static_cast<std::uint32_t>(node.birth == birth) & (after ^ node.parent_index));
  return {before, after};
}

void EquationCheck::list_equations(std::span<const OpenState> states) {
  rows_.resize(states.size());
  equations_.clear();
  for (std::uint32_t index = 0; index < states.size(); ++index) {
    const auto [node_index, end_round] = states[index];
    const std::uint32_t first_rule =
        rule_index_.find_first_rule(get_first_signature_round(forest_.nodes[node_index].birth));
    const std::uint32_t end_rule = std::max(first_rule, rule_index_.find_first_rule(end_round));
    rows_[index] = {node_index, first_rule, end_rule, forest_.record_rules[node_index],
                    equations_.size() + 1};
    append_elements<8>(end_rule - first_rule, equations_, [=](std::size_t offset) {
      return Equation{index, first_rule + static_cast<std::uint32_t>(offset)};
    });
  }
  greatest_distances_.assign(equations_.size() + 1, 0);
  results_.assign(equations_.size() + 1, {});
}

void EquationCheck::select_equations() {
  const std::array lists{&distance_equations_, &path_equations_, &recorded_path_equations_};
  for (Buffer<Equation>* list : lists) list->resize(equations_.size());
  std::array ends{lists[0]->data(), lists[1]->data(), lists[2]->data()};
  for (const std::uint64_t* greatest = greatest_distances_.data(); const Equation equation : equations_) {
    const auto is_path = static_cast<std::size_t>(rules_[equation.rule].rule == JumpRule::kPathHash);
    const auto has_records =
        static_cast<std::size_t>((rows_[equation.row_index].record_rules & get_rule_bit(equation.rule)) != 0);
    *ends[0] = *ends[1] = *ends[2] = equation;
    // Without a record or a target with a distance, both sides of the equation are 0, and so is the result.
    ends[0] += (1 - is_path) & (has_records | static_cast<std::size_t>(*++greatest != 0));
    ends[1] += is_path;
    ends[2] += is_path & has_records;
  }
  for (std::size_t index = 0; index < lists.size(); ++index)
    lists[index]->resize(ends[index] - lists[index]->data());
}

void EquationCheck::find_greatest_distances(const RowWindow<NodeHandle>& window) {
  list_marked_targets(window, distance_targets_);
  for (MarkedTarget& target : distance_targets_) target.rule = rows_[target.row_index].first_rule;
  // Each pass reads the distance of each target for its next rule that may have one.
  for (std::span<MarkedTarget> targets = distance_targets_; !targets.empty();) {
    std::size_t count = 0;
    for (MarkedTarget target : targets) {
      const RuleMask rules = (forest_.record_rules[target.node_index] & rule_index_.get_distance_rules()) >>
                             std::min(target.rule, kLastRuleBit);
      target.rule += std::countr_zero(rules | 1U << kLastRuleBit);
      targets[count] = target;
      count += static_cast<std::size_t>(rules != 0) &
               static_cast<std::size_t>(target.rule < rows_[target.row_index].end_rule);
    }
    targets = targets.first(count);
    blocks_.resize(count);
    for (std::size_t index = 0; index < count; ++index)
      blocks_[index] = find_blocks(targets[index].node_index, targets[index].rule);
    for (const Blocks* blocks = blocks_.data(); MarkedTarget & target : targets) {
      const std::uint32_t rule = target.rule++;
      const auto [before, after] = *blocks++;
      std::uint64_t& greatest = greatest_distances_[rows_[target.row_index].get_slot(rule)];
      greatest = std::max(std::max(greatest, find_record(forest_, before, {rule, RecordKind::kSource}).value),
                          find_record(forest_, after, {rule, RecordKind::kValue}).value);
    }
  }
}

inline void EquationCheck::evaluate_distance(Equation equation, Blocks blocks) {
  const auto [row_index, rule] = equation;
  const Row& row = rows_[row_index];
  const auto [before, after] = blocks;
  const std::uint64_t source = find_record(forest_, before, {rule, RecordKind::kSource}).value;
  const std::uint64_t floor = find_record(forest_, before, {rule, RecordKind::kFloor}).value;
  const std::uint64_t greatest = greatest_distances_[row.get_slot(rule)];
  const auto is_passed = static_cast<std::uint64_t>(greatest / kDistanceLengthUnit > floor);
  const std::uint64_t result = std::max(source, (greatest - kDistanceLengthUnit) & -is_passed);
  const std::uint64_t distance =
      std::max(source, find_record(forest_, after, {rule, RecordKind::kValue}).value);
  const auto is_born = static_cast<std::uint64_t>(after == row.node_index);
  if (((drop_zero_length(distance) ^ drop_zero_length(result)) & -is_born) != 0) {
    fail_check("equation of round {}: output state {} has distance {:#x}, expected {:#x}", rules_[rule].round,
               forest_.nodes[after].block, distance, result);
  }
  results_[row.get_slot(rule)] = hasher_.hash_result(/*lane=*/0, result);
}

std::uint64_t EquationCheck::find_addend(Equation equation) const {
  const Blocks blocks = find_blocks(rows_[equation.row_index].node_index, equation.rule);
  return find_record(forest_, blocks.before, {equation.rule, RecordKind::kAddend}).value;
}

inline std::uint64_t EquationCheck::find_successor_value(Equation equation, std::uint32_t lane,
                                                         const RowWindow<NodeHandle>& window) {
  const auto [row_index, rule] = equation;
  auto [symbol, next_lane] = rules_[rule].lanes[lane];
  if (symbol == kAddendSymbol) [[unlikely]]
    symbol = narrow_cast(find_addend(equation) % window.symbol_count);
  const std::uint32_t target = window.get_targets(row_index)[symbol] & ~kHasDistance;
  Successor& last = successors_[(rule * (kMaxLaneCount + 1) + lane) % successors_.size()];
  if (last.target == target && last.rule == rule && last.lane == lane) return last.value;
  const std::uint32_t round = rules_[rule].round;
  const FoundRecord successor = find_record(forest_, forest_.find_ancestor(target, get_birth(round)),
                                            {rule, RecordKind::kValue, next_lane});
  if (successor.presence_mask == 0) {
    fail_check("equation of round {}: output state {}, a target of output state {}, has no value in lane {}",
               round, forest_.nodes[target].block, forest_.nodes[rows_[row_index].node_index].block,
               next_lane);
  }
  last = {rule, lane, target, successor.value};
  return successor.value;
}

inline void EquationCheck::hash_successor_values(Equation equation, const RowWindow<NodeHandle>& window) {
  LinearHash hash;
  for (std::uint32_t lane = 0; lane < rules_[equation.rule].lanes.size(); ++lane)
    hash = hash + hasher_.hash_result(lane, find_successor_value(equation, lane, window));
  results_[rows_[equation.row_index].get_slot(equation.rule)] = hash;
}

inline void EquationCheck::check_path_hashes(Equation equation, const RowWindow<NodeHandle>& window) {
  const auto [row_index, rule] = equation;
  const auto [before, after] = find_blocks(rows_[row_index].node_index, rule);
  if (after != rows_[row_index].node_index) return;  // The round precedes its birth.
  const std::uint64_t addend = find_record(forest_, before, {rule, RecordKind::kAddend}).value;
  for (std::uint32_t lane = 0; lane < rules_[rule].lanes.size(); ++lane) {
    const FoundRecord own = find_record(forest_, after, {rule, RecordKind::kValue, lane});
    const std::uint64_t expected = extend_path_hash(addend, find_successor_value(equation, lane, window));
    if (((own.value ^ expected) & own.presence_mask) != 0) {
      fail_check("equation of round {}: output state {} has path hash {:#x} in lane {}, expected {:#x}",
                 rules_[rule].round, forest_.nodes[after].block, own.value, lane, expected);
    }
  }
}

void EquationCheck::check_window(const RowWindow<NodeHandle>& window, std::span<const OpenState> states) {
  if (rules_.empty()) return;
  list_equations(states);
  if (equations_.empty()) return;
  find_greatest_distances(window);
  select_equations();
  blocks_.clear();
  for (const auto [row_index, rule] : distance_equations_)
    blocks_.push_back(find_blocks(rows_[row_index].node_index, rule));
  for (std::size_t index = 0; index < blocks_.size(); ++index)
    evaluate_distance(distance_equations_[index], blocks_[index]);
  for (const Equation equation : path_equations_) hash_successor_values(equation, window);
  for (const Equation equation : recorded_path_equations_) check_path_hashes(equation, window);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
