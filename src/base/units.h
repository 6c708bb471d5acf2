// Quantities as people read them.
#pragma once

#include <cstdint>
#include <string>

namespace dfamin {

/// For example "1,234,567".
std::string format_count(std::uint64_t count);

/// Three significant digits, for example "1.23M".
std::string abbreviate_count(double count);

/// Three significant digits and a decimal unit, for example "1.23 MB".
std::string format_bytes(double byte_count);

/// For example "0.25 s", "12 min 5 s" or "3 h 20 min".
std::string format_duration(double seconds);

}  // namespace dfamin
