#pragma once

#include <memory>

#include "compact/mapped_automaton.h"
#include "matching/matcher.h"

namespace dfamin {

/// As make_table_matcher, but reads the files of a whole `automaton` in place. `label_table` is that of the
/// files if they have one. The matcher throws InvalidInputError for a damaged page.
std::unique_ptr<Matcher> make_mapped_matcher(std::shared_ptr<const compact::MappedAutomaton> automaton,
                                             std::optional<LabelTable> label_table,
                                             const std::string& table_path, const ByteClasses& byte_classes);

}  // namespace dfamin
