#include "shardfile/rule_sets.h"

#include "base/sort.h"

namespace dfamin {

Label RuleSetIndex::add_set(std::span<const RuleId> rules) {
  if (const auto found = numbers_.find(rules); found != numbers_.end()) return *found;
  const auto number = static_cast<Label>(numbers_.size() + 1);
  for (const RuleId rule_id : rules) sets_.add_rule(number, rule_id);
  numbers_.insert(number);
  return number;
}

void RuleSetIndex::add_matches(std::span<const std::uint64_t> matches, std::span<Label> set_numbers) {
  Buffer<RuleId> rules;
  for (std::size_t offset = 0; offset < matches.size();) {
    const std::uint32_t index = get_high(matches[offset]);
    for (rules.clear(); offset < matches.size() && get_high(matches[offset]) == index; ++offset)
      rules.push_back(get_low(matches[offset]));
    set_numbers[index] = add_set(rules);
  }
}

SortedRuleSets RuleSetIndex::sort_sets() const {
  Buffer<Label> numbers(sets_.get_labels());
  std::ranges::sort(numbers, [&](Label left, Label right) {
    return std::ranges::lexicographical_compare(sets_.find_rules(left), sets_.find_rules(right));
  });
  SortedRuleSets sorted{.labels = Buffer<Label>(numbers.size() + 1, 0)};
  for (Label label = 1; const Label number : numbers) {
    for (const RuleId rule_id : sets_.find_rules(number)) sorted.table.add_rule(label, rule_id);
    sorted.labels[number] = label++;
  }
  return sorted;
}

}  // namespace dfamin
