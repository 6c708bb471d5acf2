// Every stored and wire format carries a version. docs/design/internal-formats.md lists them.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string_view>

#include "base/errors.h"

namespace dfamin {

/// Intact data in a format version that this program does not read. It must not be repaired or deleted.
class UnsupportedVersionError : public InvalidInputError {
 public:
  using InvalidInputError::InvalidInputError;
};

/// A later release reads the data.
class NewerVersionError : public UnsupportedVersionError {
 public:
  using UnsupportedVersionError::UnsupportedVersionError;
};

struct FormatVersion {
  std::string_view name;
  std::uint32_t current = 1;  ///< The version that is written.
  std::uint32_t oldest_readable = current;

  /// Returns `version`. Throws UnsupportedVersionError unless it is readable.
  std::uint32_t require_readable(std::uint32_t version) const {
    if (version >= oldest_readable && version <= current) return version;
    const std::string message = fmt::format("{} has format version {}, expected {}{}", name, version,
                                            oldest_readable < current ? "at most " : "", current);
    if (version > current) throw NewerVersionError(message);
    throw UnsupportedVersionError(message);
  }
};

}  // namespace dfamin
