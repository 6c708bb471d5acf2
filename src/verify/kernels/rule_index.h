#pragma once

#include "automaton/certificate.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// A set of rules, by index. The last bit stands for all further rules too.
using RuleMask = std::uint32_t;
inline constexpr std::uint32_t kLastRuleBit = 31;

inline RuleMask get_rule_bit(std::uint32_t rule) { return 1U << std::min(rule, kLastRuleBit); }

/// Returns a set that includes the rules [`first_rule`, `end_rule`).
inline RuleMask make_rule_mask(std::uint32_t first_rule, std::uint32_t end_rule) {
  const RuleMask below_end = get_low_bits((std::uint64_t{1} << std::min(end_rule, kLastRuleBit + 1)) - 1);
  return below_end & ~RuleMask{0} << std::min(first_rule, kLastRuleBit) &
         -static_cast<RuleMask>(first_rule < end_rule);
}

/// Finds rules by round. Requires that they ascend.
class RuleIndex {
 public:
  explicit RuleIndex(std::span<const RoundRule> rules) {
    for (const RoundRule& rule : rules) {
      if (rule.rule == JumpRule::kDistance) distance_rules_ |= get_rule_bit(narrow_cast(rounds_.size()));
      rounds_.push_back(rule.round);
    }
    rounds_.push_back(UINT32_MAX);
    for (std::uint32_t round = 0; round < first_rules_.size(); ++round)
      first_rules_[round] = search_rounds(round);
  }

  /// Returns the index of the first rule of `round` or later, or the number of rules.
  std::uint32_t find_first_rule(std::uint32_t round) const {
    return round < first_rules_.size() ? first_rules_[round] : search_rounds(round);
  }

  /// For the number of rules, returns UINT32_MAX.
  std::uint32_t get_round(std::uint32_t rule_index) const { return rounds_[rule_index]; }

  bool is_empty() const { return rounds_.size() == 1; }
  RuleMask get_distance_rules() const { return distance_rules_; }

 private:
  std::uint32_t search_rounds(std::uint32_t round) const {
    return narrow_cast(std::ranges::lower_bound(rounds_, round) - rounds_.begin());
  }

  Buffer<std::uint32_t> rounds_;
  RuleMask distance_rules_ = 0;
  std::array<std::uint32_t, 128> first_rules_{};  ///< By round. Few rules are later.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
