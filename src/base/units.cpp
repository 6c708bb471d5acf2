#include "base/units.h"

#include <fmt/format.h>

#include <array>
#include <string_view>

namespace dfamin {
namespace {

std::string format_scaled(double value, const std::array<std::string_view, 5>& suffixes) {
  std::size_t index = 0;
  for (; value >= 999.5 && index + 1 < suffixes.size(); ++index) value /= 1000;
  return fmt::format("{:.3g}{}", value, suffixes[index]);
}

}  // namespace

std::string format_count(std::uint64_t count) { return fmt::format("{}", fmt::group_digits(count)); }

std::string abbreviate_count(double count) { return format_scaled(count, {"", "k", "M", "G", "T"}); }

std::string format_bytes(double byte_count) {
  return format_scaled(byte_count, {" B", " kB", " MB", " GB", " TB"});
}

std::string format_duration(double seconds) {
  if (seconds < 60) return fmt::format("{:.{}f} s", seconds, seconds < 10 ? 2 : 1);
  const auto whole_seconds = static_cast<std::uint64_t>(seconds);
  if (whole_seconds < 3600) return fmt::format("{} min {} s", whole_seconds / 60, whole_seconds % 60);
  return fmt::format("{} h {} min", whole_seconds / 3600, whole_seconds / 60 % 60);
}

}  // namespace dfamin
