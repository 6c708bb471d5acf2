#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace dfamin {

/// Returns nothing unless all of `text` is a decimal number in the range of `Number`.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number value{};
  const std::from_chars_result result = std::from_chars(text.begin(), text.end(), value);
  return result.ec == std::errc() && result.ptr == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace dfamin
