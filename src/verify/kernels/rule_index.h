#pragma once

#include "automaton/certificate.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Finds rules by round. Requires that they ascend.
class RuleIndex {
 public:
  explicit RuleIndex(std::span<const RoundRule> rules) {
    for (const RoundRule& rule : rules) rounds_.push_back(rule.round);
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

 private:
  std::uint32_t search_rounds(std::uint32_t round) const {
    return narrow_cast(std::ranges::lower_bound(rounds_, round) - rounds_.begin());
  }

  Buffer<std::uint32_t> rounds_;
  std::array<std::uint32_t, 128> first_rules_{};  ///< By round. Few rules are later.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
