#include "matching/mapped_matcher.h"

#include <set>

namespace dfamin {
namespace {

class MappedMatcher final : public Matcher {
 public:
  MappedMatcher(std::shared_ptr<const compact::MappedAutomaton> automaton, LabelTable label_table,
                const ByteClasses& byte_classes)
      : automaton_(std::move(automaton)), label_table_(std::move(label_table)), byte_classes_(byte_classes) {}

  const ByteClasses& get_byte_classes() const override { return byte_classes_; }
  StateNumber get_start_state() const override { return automaton_->get_shape().start_state; }
  StateNumber get_target(StateNumber state, std::uint32_t symbol) const override {
    return automaton_->locate_state(state).get_target(symbol);
  }
  std::span<const RuleId> get_rules(StateNumber state) const override {
    return automaton_->locate_state(state).get_rules(label_table_);
  }

 private:
  std::shared_ptr<const compact::MappedAutomaton> automaton_;
  LabelTable label_table_;
  ByteClasses byte_classes_;
};

/// Returns the ascending nonzero labels of all states.
std::set<Label> collect_labels(const compact::MappedAutomaton& automaton) {
  std::set<Label> labels;
  for (StateNumber state = 0; state < automaton.get_shape().state_count; ++state) {
    if (const Label label = automaton.locate_state(state).get_label(); label != 0) labels.insert(label);
  }
  return labels;
}

}  // namespace

std::unique_ptr<Matcher> make_mapped_matcher(std::shared_ptr<const compact::MappedAutomaton> automaton,
                                             std::optional<LabelTable> label_table,
                                             const std::string& table_path, const ByteClasses& byte_classes) {
  const bool has_table = label_table.has_value();
  LabelTable table = std::move(label_table).value_or(LabelTable());
  // The writer has checked the table that the files have.
  for (const Label label :
       automaton->get_tables().label_table ? std::set<Label>() : collect_labels(*automaton)) {
    if (!has_table) table.add_rule(label, label);
    if (table.find_rules(label).empty()) {
      throw InvalidInputError(fmt::format(
          "{}: label table lacks label {}; it may belong to another automaton", table_path, label));
    }
  }
  return std::make_unique<MappedMatcher>(std::move(automaton), std::move(table), byte_classes);
}

}  // namespace dfamin
