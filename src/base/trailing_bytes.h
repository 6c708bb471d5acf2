#pragma once

#include "base/serialization.h"

namespace dfamin {

/// Ends the decoding of `name`. Throws CorruptDataError if `reader` has bytes left: a damaged count or mask
/// would otherwise drop them unnoticed.
inline void reject_trailing_bytes(const ByteReader& reader, std::string_view name) {
  if (!reader.get_remaining().empty()) throw CorruptDataError(std::string(name) + " has trailing bytes");
}

}  // namespace dfamin
