#pragma once

#include <absl/hash/hash.h>
#include <absl/types/span.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "automaton/label_table.h"

namespace dfamin {

struct SortedRuleSets {
  LabelTable table;      ///< The sets in lexicographic order, with the labels 1, 2, ...
  Buffer<Label> labels;  ///< By the number of a set. Element 0 is 0.
};

/// Numbers distinct rule sets from 1, in order of appearance.
class RuleSetIndex {
 public:
  RuleSetIndex() = default;
  RuleSetIndex(const RuleSetIndex&) = delete;
  RuleSetIndex& operator=(const RuleSetIndex&) = delete;

  /// Requires that `rules` ascend, and are not empty.
  Label add_set(std::span<const RuleId> rules);

  /// `matches` are distinct and ascending values of pack_pair(index, rule_id). Adds the set of each index,
  /// and stores its number in `set_numbers[index]`.
  void add_matches(std::span<const std::uint64_t> matches, std::span<Label> set_numbers);

  SortedRuleSets sort_sets() const;

 private:
  /// The hash and the equality of sets, each given by its number or by its rules.
  struct SetOperations {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using RuleSet = absl::Span<const RuleId>;

    RuleSet get_rules(Label number) const { return get_rules(sets->find_rules(number)); }
    static RuleSet get_rules(std::span<const RuleId> rules) { return {rules.data(), rules.size()}; }
    std::size_t operator()(const auto& set) const { return absl::HashOf(get_rules(set)); }
    bool operator()(const auto& left, const auto& right) const { return get_rules(left) == get_rules(right); }

    const LabelTable* sets;
  };

  LabelTable sets_;
  boost::unordered_flat_set<Label, SetOperations, SetOperations> numbers_{0, SetOperations{&sets_},
                                                                          SetOperations{&sets_}};
};

}  // namespace dfamin
