#include "matching/table_matcher.h"

#include <fmt/core.h>

namespace dfamin {
namespace {

class TableMatcher final : public Matcher {
 public:
  TableMatcher(Automaton32 automaton, std::optional<LabelTable> label_table, const ByteClasses& byte_classes)
      : automaton_(std::move(automaton)), label_table_(std::move(label_table)), byte_classes_(byte_classes) {}

  const ByteClasses& get_byte_classes() const override { return byte_classes_; }
  StateNumber get_start_state() const override { return automaton_.shape.start_state; }
  StateNumber get_target(StateNumber state, std::uint32_t symbol) const override {
    return automaton_.rows.get_row(state)[symbol];
  }
  std::span<const RuleId> get_rules(StateNumber state) const override {
    const Label& label = automaton_.rows.labels[state];
    if (label == 0) return {};
    return label_table_ ? label_table_->find_rules(label) : std::span(&label, 1);
  }

 private:
  Automaton32 automaton_;
  std::optional<LabelTable> label_table_;
  ByteClasses byte_classes_;
};

}  // namespace

std::unique_ptr<Matcher> make_table_matcher(Automaton32 automaton, std::optional<LabelTable> label_table,
                                            const std::string& table_path, const ByteClasses& byte_classes) {
  const Buffer<Label>& labels = automaton.rows.labels;
  for (std::size_t state = 0; label_table && state < labels.size(); ++state) {
    if (labels[state] == 0 || !label_table->find_rules(labels[state]).empty()) continue;
    throw InvalidInputError(
        fmt::format("{}: label table lacks label {} of state {}; it may belong to another automaton",
                    table_path, labels[state], state));
  }
  return std::make_unique<TableMatcher>(std::move(automaton), std::move(label_table), byte_classes);
}

}  // namespace dfamin
