#pragma once

#include <numeric>

#include "automaton/certificate.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// A set of rules, by index. The last bit stands for all further rules too.
using RuleMask = std::uint32_t;
inline constexpr std::uint32_t kLastRuleBit = 31;

inline RuleMask get_rule_bit(std::uint32_t rule) { return 1U << std::min(rule, kLastRuleBit); }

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
    for (std::uint32_t rule = 0; rule < rules.size(); ++rule) {
      const std::uint32_t round = std::min(rounds_[rule], kLastListedRound);
      later_rules_[round] |= get_rule_bit(rule);
      earlier_rules_[round] |= get_rule_bit(rule);
    }
    std::partial_sum(earlier_rules_.begin(), earlier_rules_.end(), earlier_rules_.begin(), std::bit_or());
    std::partial_sum(later_rules_.rbegin(), later_rules_.rend(), later_rules_.rbegin(), std::bit_or());
  }

  /// Returns the index of the first rule of `round` or later, or the number of rules.
  std::uint32_t find_first_rule(std::uint32_t round) const {
    return round < first_rules_.size() ? first_rules_[round] : search_rounds(round);
  }

  /// For the number of rules, returns UINT32_MAX.
  std::uint32_t get_round(std::uint32_t rule_index) const { return rounds_[rule_index]; }

  /// Returns a set that includes the rules of `round` and before.
  RuleMask select_rules_until(std::uint32_t round) const {
    return earlier_rules_[std::min(round, kLastListedRound)];
  }
  /// Returns a set that includes the rules of `round` and later.
  RuleMask select_rules_from(std::uint32_t round) const {
    return later_rules_[std::min(round, kLastListedRound)];
  }

  bool is_empty() const { return rounds_.size() == 1; }
  RuleMask get_distance_rules() const { return distance_rules_; }

 private:
  /// Few rules are later.
  static constexpr std::uint32_t kLastListedRound = 127;

  std::uint32_t search_rounds(std::uint32_t round) const {
    return narrow_cast(std::ranges::lower_bound(rounds_, round) - rounds_.begin());
  }

  Buffer<std::uint32_t> rounds_;
  RuleMask distance_rules_ = 0;
  // By round.
  std::array<std::uint32_t, kLastListedRound + 1> first_rules_{};
  std::array<RuleMask, kLastListedRound + 1> earlier_rules_{};
  std::array<RuleMask, kLastListedRound + 1> later_rules_{};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
