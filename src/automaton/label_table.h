#pragma once

#include <vector>

#include "automaton/types.h"

namespace dfamin {

using RuleId = std::uint32_t;

/// The rules that each label stands for.
class LabelTable {
 public:
  /// Requires that the pairs of `label` and `rule_id` strictly ascend between calls.
  void add_rule(Label label, RuleId rule_id);

  /// The labels that have a rule, in ascending order.
  std::span<const Label> get_labels() const { return labels_; }

  /// Returns ascending rules, or none if the table lacks `label`.
  std::span<const RuleId> find_rules(Label label) const;

 private:
  std::vector<Label> labels_;
  std::vector<std::size_t> offsets_{0};  ///< Into `rule_ids_`: one per label, and the end.
  std::vector<RuleId> rule_ids_;
};

}  // namespace dfamin
