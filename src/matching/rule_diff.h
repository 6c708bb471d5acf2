#pragma once

#include <string>

#include "matching/matcher.h"

namespace dfamin {

struct ChangedRule {
  RuleId rule_id = 0;
  /// The shortest payload, and of those the lowest, for which exactly one automaton reports the rule.
  std::string payload;
  bool is_reported_by_new = false;
};

/// Returns the rules, in ascending order, that scan_payload reports for some payload with exactly one
/// matcher. Throws InvalidInputError unless both have a symbol for the same bytes, and OutOfMemoryError if
/// the pairs of states that payloads reach exceed `memory_limit_bytes`.
///
/// Takes one search of those pairs, and one more for each rule whose first difference follows a match in
/// both.
std::vector<ChangedRule> find_changed_rules(const Matcher& old_matcher, const Matcher& new_matcher,
                                            std::uint64_t memory_limit_bytes);

}  // namespace dfamin
