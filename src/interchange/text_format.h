// The text formats of automata (docs/interchange.md).
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace dfamin {

enum class TextFormat { kAtt, kCsv, kTsv, kDot };

/// Returns the format that the extension of `path` stands for, in any case and before an optional ".zst".
std::optional<TextFormat> find_text_format(const std::filesystem::path& path);

inline bool is_edge_list(std::optional<TextFormat> format) {
  return format == TextFormat::kCsv || format == TextFormat::kTsv;
}

enum class AttDialect {
  kPortable,         ///< What OpenFst, foma and HFST read alike.
  kOpenFst,          ///< The state on the first line is the start state.
  kOpenFstAcceptor,  ///< As kOpenFst, and an arc has one symbol column.
  kFoma,             ///< Also HFST. State 0 is the start state, and every symbol is a name.
};

inline bool starts_on_first_line(AttDialect dialect) {
  return dialect == AttDialect::kOpenFst || dialect == AttDialect::kOpenFstAcceptor;
}

/// The name of each symbol, or empty if the symbols have only numbers.
using SymbolNames = std::vector<std::string>;

struct TextOptions {
  AttDialect dialect = AttDialect::kPortable;
  SymbolNames symbol_names;
  /// An AT&T file omits the symbols that have no arc, so its alphabet may be known to be larger.
  std::uint32_t min_symbol_count = 1;
  /// Removes the target of AT&T label arcs even if it is not the last state. Otherwise it stays, unreachable.
  bool may_renumber_states = false;

  /// Whether an AT&T symbol is a name even if it is a numeral or has surrounding spaces.
  bool has_literal_names() const { return dialect == AttDialect::kFoma || !symbol_names.empty(); }
};

}  // namespace dfamin
