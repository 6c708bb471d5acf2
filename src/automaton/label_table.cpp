#include "automaton/label_table.h"

namespace dfamin {

void LabelTable::add_rule(Label label, RuleId rule_id) {
  if (labels_.empty() || labels_.back() != label) {
    labels_.push_back(label);
    offsets_.push_back(rule_ids_.size());
  }
  rule_ids_.push_back(rule_id);
  ++offsets_.back();
}

std::span<const RuleId> LabelTable::find_rules(Label label) const {
  if (label == 0) return {};
  // Most tables have the labels 1, 2, ...
  std::size_t index = label - 1;
  if (index >= labels_.size() || labels_[index] != label) {
    index = std::ranges::lower_bound(labels_, label) - labels_.begin();
    if (index == labels_.size() || labels_[index] != label) return {};
  }
  return std::span(rule_ids_).subspan(offsets_[index], offsets_[index + 1] - offsets_[index]);
}

}  // namespace dfamin
