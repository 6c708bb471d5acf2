#pragma once

#include "compact/mapped_file.h"

namespace dfamin::compact {

/// The compact files of one automaton, or of some of its states. Functions throw InvalidInputError if what
/// they read is damaged. Thread-safe.
class MappedAutomaton {
 public:
  /// A state whose record has been located.
  struct Cursor {
    const MappedFile* file;
    std::uint64_t record_offset;

    Label get_label() const { return file->get_label(record_offset); }
    std::span<const RuleId> get_rules(const LabelTable& table) const {
      const Label label = get_label();
      if (label == 0) return {};
      const std::span rules = table.find_rules(label);
      if (rules.empty()) file->reject_file("the label table lacks a label");
      return rules;
    }
    StateNumber get_target(std::uint32_t symbol) const { return file->get_target(record_offset, symbol); }
  };

  /// `parts` come from open_parts. Throws InvalidInputError unless they belong to one result.
  explicit MappedAutomaton(std::span<const Part> parts);

  const Shape& get_shape() const { return files_[0].get_part().shape; }
  const RuleTables& get_tables() const { return tables_; }
  std::span<const MappedFile> get_files() const { return files_; }

  /// Requires that a file has `state`.
  Cursor locate_state(StateNumber state) const {
    const MappedFile& file =
        files_[files_.size() == 1 ? 0 : std::ranges::upper_bound(end_states_, state) - end_states_.begin()];
    return {&file, file.locate_record(state)};
  }

 private:
  std::vector<MappedFile> files_;
  std::vector<StateNumber> end_states_;
  RuleTables tables_;
};

/// Whether `parts` are compact files. Throws InvalidInputError if only some are.
bool are_compact_files(std::span<const Part> parts);

}  // namespace dfamin::compact
