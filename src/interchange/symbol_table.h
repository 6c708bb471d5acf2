// Symbol names, and OpenFst's tables of them, in which number 0 is epsilon and number n is symbol n - 1.
//
// A name keeps the spelling of the file that it came from, until a dialect needs another.
#pragma once

#include <set>

#include "interchange/text_format.h"
#include "rows/ids.h"

namespace dfamin {

/// Whether `name` is epsilon unless a table gives it a number above 0.
bool is_epsilon_name(std::string_view name);

/// Whether `name` is epsilon in foma and HFST, which have no tables.
bool is_reserved_epsilon_name(std::string_view name);

/// Whether `name` is epsilon for some tools, and a letter or a word for others.
bool may_be_epsilon_name(std::string_view name);

/// In foma and HFST, these match every symbol that no arc of their file has.
inline constexpr std::string_view kIdentityName = "@_IDENTITY_SYMBOL_@";
inline bool is_wildcard_name(std::string_view name) {
  return name == kIdentityName || name == "@_UNKNOWN_SYMBOL_@";
}

/// Whether a wildcard matches `name` in a file without an arc of that name.
bool is_matched_by_wildcard(std::string_view name);

/// Replaces the escapes of whitespace, and HFST's of a colon, so that the spellings of one symbol compare
/// equal.
std::string decode_symbol_name(std::string_view name, AttDialect dialect);
SymbolNames decode_symbol_names(SymbolNames names, AttDialect dialect);

/// Escapes the spaces that `dialect` would take for separators.
std::string encode_symbol_name(std::string_view name, AttDialect dialect);

/// Throws InvalidInputError if `dialect` has no spelling for one of `names`.
void validate_spellings(const std::string& path, const SymbolNames& names, AttDialect dialect);

/// Throws InvalidInputError if a symbol table would be read back with other names than `names`.
void validate_table_names(const std::string& path, const SymbolNames& names, AttDialect dialect);

/// The symbol of the arc that gives its source a label.
inline constexpr std::string_view kLabelNamePrefix = "<label:";
std::string format_label_name(Label label);
std::optional<Label> parse_label_name(std::string_view name);

/// In the table beside AT&T text, it says that the symbols without an arc belong to the alphabet too. No arc
/// has label 0, and earlier releases skip the names of labels.
inline constexpr std::string_view kAlphabetMarker = "<label:0>";

/// The symbol of a number that a table skips.
inline constexpr std::string_view kUnusedNamePrefix = "<unused:";
std::string make_unused_name(std::uint64_t number, const std::set<std::string>& used_names);

/// Returns the names "1", "2", ... that AT&T text gives to symbols without names.
SymbolNames make_numeral_names(std::uint32_t symbol_count);

/// Returns the options for text in `dialect` with the table `path`. The names omit epsilon and labels. If the
/// numbers exceed kMaxSymbolCount, they only order the names. Throws InvalidInputError.
TextOptions read_symbol_table(const std::string& path, AttDialect dialect);

/// Throws InvalidInputError unless `names` is empty or has one name per symbol.
void validate_name_count(const SymbolNames& names, const Shape& shape,
                         std::string_view table = "symbol table");

inline std::string get_symbol_table_path(const std::string& automaton_path) {
  return automaton_path + ".syms";
}

std::string format_symbol_table(const SymbolNames& names, AttDialect dialect);

/// Whether the table `path` can serve for `names`, which may end with those of labels.
bool has_symbol_names(const std::string& path, const SymbolNames& names, AttDialect dialect);

/// Whether a reader of AT&T text that has all `names`, and no table, gives them their present numbers.
bool is_numbered_without_table(const SymbolNames& names, AttDialect dialect);

/// Whether AT&T text with `names` is read alike beside the table `path` and without it. That table may have
/// more names.
bool covers_symbol_names(const std::string& path, const SymbolNames& names, AttDialect dialect);

/// Writes the file get_symbol_table_path(automaton_path).
void write_symbol_table(const std::string& automaton_path, const SymbolNames& names,
                        AttDialect dialect = AttDialect::kPortable);

}  // namespace dfamin
