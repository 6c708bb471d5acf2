// Symbol names, and OpenFst's tables of them, in which number 0 is epsilon and number n is symbol n - 1.
#pragma once

#include "automaton/types.h"
#include "interchange/text_format.h"

namespace dfamin {

bool is_epsilon_name(std::string_view name);

/// Replaces the escapes of HFST, so that the spellings of one symbol compare equal.
std::string unescape_symbol_name(std::string_view name);

/// The symbol of the arc that gives its source a label.
inline constexpr std::string_view kLabelNamePrefix = "<label:";
std::string format_label_name(Label label);
std::optional<Label> parse_label_name(std::string_view name);

/// Omits epsilon and the names of labels, and invents a name for each number that the table skips. Throws
/// InvalidInputError.
SymbolNames read_symbol_table(const std::string& path);

/// Throws InvalidInputError unless `names` is empty or has one name per symbol.
void validate_name_count(const SymbolNames& names, const Shape& shape);

/// Writes the file `automaton_path` + ".syms".
void write_symbol_table(const std::string& automaton_path, const SymbolNames& names);

}  // namespace dfamin
