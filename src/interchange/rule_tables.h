// The CSV files of label tables and byte classes (docs/reference/rules.md). Errors are InvalidInputError.
#pragma once

#include "automaton/rule_tables.h"
#include "base/file.h"

namespace dfamin {

LabelTable read_label_table(const std::string& path);

/// Returns a complete file, for the caller to commit.
std::unique_ptr<AtomicFile> write_label_table(const std::string& path, const LabelTable& table);

ByteClasses read_byte_classes(const std::string& path, std::uint32_t symbol_count);

/// Returns a complete file, for the caller to commit.
std::unique_ptr<AtomicFile> write_byte_classes(const std::string& path, const ByteClasses& classes);

}  // namespace dfamin
