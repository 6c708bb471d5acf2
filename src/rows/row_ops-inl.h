// The SIMD kernels on rows, compiled once per Highway target. A range that is not a whole number of vectors
// ends with a vector that overlaps the preceding one, so no kernel accesses memory outside its range.

// Highway's per-target include guard.
#if defined(DFAMIN_ROW_OPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_ROW_OPS_INL_H
#undef DFAMIN_ROW_OPS_INL_H
#else
#define DFAMIN_ROW_OPS_INL_H
#endif

#include <hwy/highway.h>

#include "rows/row_ops.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;

constexpr simd::CappedTag<StateId, 64 / sizeof(StateId)> kTag;

/// Calls `visit(tag, index)` for vectors that together cover the indexes [0, `count`), `count` <= 64.
template <typename Visit>
HWY_INLINE void visit_vectors(std::size_t count, Visit visit) {
  const std::size_t lane_count = simd::Lanes(kTag);
  if (count < lane_count) [[unlikely]] {
    for (std::size_t index = 0; index < count; ++index) visit(simd::CappedTag<StateId, 1>(), index);
    return;
  }
  for (std::size_t index = 0; index + lane_count < kSymbolsPerMask; index += lane_count) {
    if (index + lane_count < count) visit(kTag, index);
  }
  visit(kTag, count - lane_count);
}

template <typename Tag>
HWY_INLINE SymbolMask get_mask_bits(Tag tag, simd::Mask<Tag> mask) {
  std::array<std::uint8_t, sizeof(SymbolMask)> bits{};
  simd::StoreMaskBits(tag, mask, bits.data());
  // Loading more bytes than were stored would stall on store forwarding.
  hwy::UnsignedFromSize<(simd::MaxLanes(Tag()) + 7) / 8> stored = 0;
  std::memcpy(&stored, bits.data(), sizeof stored);
  return stored;
}

/// Returns the mask of the indexes at which `left` and `right` differ.
HWY_INLINE SymbolMask find_differences(const StateId* left, const StateId* right, std::uint32_t count) {
  SymbolMask mask = 0;
  visit_vectors(count, [&](auto tag, std::size_t index) HWY_ATTR {
    mask |= get_mask_bits(tag, simd::Ne(simd::LoadU(tag, left + index), simd::LoadU(tag, right + index)))
            << index;
  });
  return mask;
}

HWY_INLINE SymbolMask find_value(const StateId* values, std::uint32_t count, StateId value) {
  SymbolMask mask = 0;
  visit_vectors(count, [&](auto tag, std::size_t index) HWY_ATTR {
    mask |= get_mask_bits(tag, simd::Eq(simd::LoadU(tag, values + index), simd::Set(tag, value))) << index;
  });
  return mask;
}

/// Unlike std::copy_n, costs no call. `count` may exceed 64.
HWY_INLINE void copy_values(const StateId* source, std::size_t count, StateId* destination) {
  for (std::size_t first = 0; first < count; first += kSymbolsPerMask) {
    visit_vectors(std::min<std::size_t>(kSymbolsPerMask, count - first),
                  [&](auto tag, std::size_t index) HWY_ATTR {
                    simd::StoreU(simd::LoadU(tag, source + first + index), tag, destination + first + index);
                  });
  }
}

/// Sets the elements of `values` that `mask` selects to `value`.
HWY_INLINE void fill_values(StateId* values, std::uint32_t count, SymbolMask mask, StateId value) {
  visit_vectors(count, [&](auto tag, std::size_t index) HWY_ATTR {
    const auto bits = std::bit_cast<std::array<std::uint8_t, sizeof mask>>(mask >> index);
    // Unlike a masked store, a whole one is forwarded to later loads.
    simd::StoreU(simd::IfThenElse(simd::LoadMaskBits(tag, bits.data()), simd::Set(tag, value),
                                  simd::LoadU(tag, values + index)),
                 tag, values + index);
  });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
