#pragma once

#include <memory>
#include <string>

#include "matching/matcher.h"

namespace dfamin {

/// Returns a matcher for a table in memory. Without a `label_table`, each nonzero label is a rule ID. Throws
/// InvalidInputError, whose message begins with `table_path`, if the table lacks a nonzero label of any
/// state.
std::unique_ptr<Matcher> make_table_matcher(Automaton32 automaton, std::optional<LabelTable> label_table,
                                            const std::string& table_path, const ByteClasses& byte_classes);

}  // namespace dfamin
