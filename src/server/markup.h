#pragma once

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <string>

namespace dfamin {

/// HTML or SVG source. Text becomes markup only through format_markup, which escapes it.
struct Markup {
  std::string source;

  void operator+=(const Markup& other) { source += other.source; }
};

inline std::string escape_text(const Markup& markup) { return markup.source; }

template <typename Value>
std::string escape_text(const Value& value) {
  return absl::StrReplaceAll(
      fmt::to_string(value),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

/// Replaces each "{}" of `pattern` by a value, which is escaped unless it is Markup.
template <typename... Values>
Markup format_markup(fmt::format_string<decltype(escape_text(std::declval<Values>()))...> pattern,
                     const Values&... values) {
  return {fmt::format(pattern, escape_text(values)...)};
}

}  // namespace dfamin
