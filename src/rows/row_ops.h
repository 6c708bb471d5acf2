// Masks over up to 64 consecutive targets of a row: bit i stands for element i. The kernels that compute
// them are in row_ops-inl.h.
#pragma once

#include <array>
#include <cstdint>

#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

using SymbolMask = std::uint64_t;
inline constexpr std::uint32_t kSymbolsPerMask = 64;

/// Returns the mask of the indexes below `count`.
constexpr SymbolMask get_full_mask(std::uint32_t count) {
  return count >= kSymbolsPerMask ? ~SymbolMask{0} : (SymbolMask{1} << count) - 1;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
