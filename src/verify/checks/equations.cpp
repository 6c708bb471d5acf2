#include "verify/checks/equations.h"

#include "verify/kernels/target_blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

std::uint64_t drop_zero_length(std::uint64_t distance) {
  return distance < kDistanceLengthUnit ? 0 : distance;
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

inline EquationCheck::Blocks EquationCheck::find_blocks(const AncestorNode* state) const {
  const Birth birth = get_birth(rule_index_.get_round(next_rule_));
  const AncestorNode* after = forest_.find_ancestor(state, birth);
  return {after->birth == birth ? &forest_.nodes[after->parent_index] : after, after};
}

inline const Record* EquationCheck::find_record(const AncestorNode* block, RecordKind kind,
                                                std::uint32_t lane) const {
  constexpr std::size_t kMaxScannedCount = 8;
  const RecordKey key(next_rule_, kind, lane);
  std::span<const Record> records = forest_.get_records(block);
  while (records.size() > kMaxScannedCount) {
    const std::size_t half = records.size() / 2;
    records = records.subspan(records[half].key <= key ? half : 0, records.size() - half);
  }
  for (const Record& record : records) {
    if (record.key == key) return &record;
  }
  return nullptr;
}

inline std::uint64_t EquationCheck::find_value_or_zero(const AncestorNode* block, RecordKind kind) const {
  const Record* record = find_record(block, kind);
  return record == nullptr ? 0 : std::uint64_t{record->value};
}

std::uint64_t EquationCheck::evaluate_distance(Blocks blocks, bool checks_equation) {
  if (!std::exchange(has_distance_targets_, true)) select_distance_targets(targets_, distance_targets_);
  std::uint64_t greatest = 0;
  for (const NodeHandle target : distance_targets_) {
    const auto [before, after] = find_blocks(forest_.get_node(target));
    greatest = std::max({greatest, find_value_or_zero(before, RecordKind::kSource),
                         find_value_or_zero(after, RecordKind::kValue)});
  }
  const std::uint64_t source = find_value_or_zero(blocks.before, RecordKind::kSource);
  const std::uint64_t length = greatest / kDistanceLengthUnit;
  const bool is_passed = length != 0 && length > find_value_or_zero(blocks.before, RecordKind::kFloor);
  const std::uint64_t result = std::max(source, is_passed ? greatest - kDistanceLengthUnit : 0);
  if (!checks_equation) return result;
  const std::uint64_t distance = std::max(source, find_value_or_zero(blocks.after, RecordKind::kValue));
  if (drop_zero_length(distance) != drop_zero_length(result)) {
    fail_check("equation of round {}: output state {} has distance {:#x}, expected {:#x}",
               rules_[next_rule_].round, state_->block, distance, result);
  }
  return result;
}

void EquationCheck::evaluate_path_hashes(Blocks blocks, bool checks_equation,
                                         std::span<std::uint64_t> results) const {
  const RoundRule& rule = rules_[next_rule_];
  for (std::uint32_t lane = 0; lane < results.size(); ++lane) {
    const auto [symbol, next_lane] = rule.lanes[lane];
    const AncestorNode* target = forest_.get_node(targets_[symbol]);
    const Record* successor =
        find_record(forest_.find_ancestor(target, get_birth(rule.round)), RecordKind::kValue, next_lane);
    if (successor == nullptr) {
      fail_check(
          "equation of round {}: output state {}, a target of output state {}, has no value in lane {}",
          rule.round, target->block, state_->block, next_lane);
    }
    results[lane] = successor->value;
    const Record* own = checks_equation ? find_record(blocks.after, RecordKind::kValue, lane) : nullptr;
    if (own == nullptr) continue;
    const std::uint64_t expected =
        extend_path_hash(find_value_or_zero(blocks.before, RecordKind::kAddend), results[lane]);
    if (own->value != expected) {
      fail_check("equation of round {}: output state {} has path hash {:#x} in lane {}, expected {:#x}",
                 rule.round, state_->block, std::uint64_t{own->value}, lane, expected);
    }
  }
}

void EquationCheck::evaluate_rule(std::uint32_t hashed_round) {
  const RoundRule& rule = rules_[next_rule_];
  const Blocks blocks = find_blocks(state_);
  const bool checks_equation = blocks.after == state_;
  std::array<std::uint64_t, kMaxLaneCount> storage;
  const std::span<std::uint64_t> results(storage.data(), std::max<std::size_t>(rule.lanes.size(), 1));
  if (rule.rule == JumpRule::kDistance) {
    results[0] = evaluate_distance(blocks, checks_equation);
  } else {
    evaluate_path_hashes(blocks, checks_equation, results);
  }
  if (rule.round != hashed_round) return;
  result_round_ = rule.round;
  result_ = hasher_.hash_result(results);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
