// The text formats of automata (docs/reference/interchange.md).
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/input_file.h"
#include "compact/attachments.h"

namespace dfamin {

enum class TextFormat { kAtt, kCsv, kTsv, kDot };

/// Returns the format that the extension of `path` stands for, in any case and before that of a compressor.
std::optional<TextFormat> find_text_format(const std::filesystem::path& path);

inline bool is_edge_list(std::optional<TextFormat> format) {
  return format == TextFormat::kCsv || format == TextFormat::kTsv;
}

enum class AttDialect {
  kPortable,         ///< What OpenFst, foma and HFST read alike.
  kOpenFst,          ///< The state on the first line is the start state.
  kOpenFstAcceptor,  ///< As kOpenFst, and an arc has one symbol column.
  kFoma,             ///< State 0 is the start state, every symbol is a name, and a name may have spaces.
  kHfst,             ///< As kFoma, but spaces are escaped.
};

inline bool starts_on_first_line(AttDialect dialect) {
  return dialect == AttDialect::kOpenFst || dialect == AttDialect::kOpenFstAcceptor;
}

inline bool starts_at_state_zero(AttDialect dialect) {
  return dialect == AttDialect::kFoma || dialect == AttDialect::kHfst;
}

/// The name of each symbol, or empty if the symbols have only numbers.
using SymbolNames = std::vector<std::string>;

/// Maps a name to the earlier name with the same number, or to "" if it is epsilon.
using SymbolAliases = std::map<std::string, std::string, std::less<>>;

struct TextOptions {
  AttDialect dialect = AttDialect::kPortable;
  SymbolNames symbol_names;
  SymbolAliases symbol_aliases;
  /// The file of `symbol_names`, if a table that is written from them would differ from it.
  std::string lossy_table_path;
  /// For AT&T input: removes the states that only the file's numbering or its label arcs call for. Otherwise
  /// they stay, unreachable.
  bool may_renumber_states = false;
  /// For AT&T output: omits the dead state only if reading restores it exactly.
  bool must_keep_states = false;
  /// Makes standard output AT&T text even without a dialect or symbol names.
  bool has_att_input = false;
  /// Symbol tables and label files that were read without being an INPUT. No output replaces or removes them.
  std::vector<InputFile> protected_files;
  /// The file of `symbol_names` skips a number. A table that this program writes has a name for each gap.
  bool has_unnamed_gaps = false;
  compact::Attachments attachments;  ///< For a .dfz output.
  bool has_alphabet_marker = false;  ///< The file of `symbol_names` has kAlphabetMarker.

  bool is_protected(const std::filesystem::path& path) const;
};

}  // namespace dfamin
