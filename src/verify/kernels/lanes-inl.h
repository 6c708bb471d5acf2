// The verifier's vector operations on the symbols of one SymbolMask. They repeat some of rows/ on purpose: a
// fault in a shared kernel would change the result and its check alike.

// Highway's per-target include guard.
#if defined(DFAMIN_VERIFY_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_VERIFY_LANES_INL_H
#undef DFAMIN_VERIFY_LANES_INL_H
#else
#define DFAMIN_VERIFY_LANES_INL_H
#endif

#include <optional>

#include "rows/packed_rows.h"
#include "rows/row_sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;
namespace row_sums = dfamin::DFAMIN_ID_NAMESPACE::HWY_NAMESPACE;
using row_sums::kSumTag;
using row_sums::kWordTag;

template <typename Value>
constexpr simd::CappedTag<Value, 64 / sizeof(Value)> kValueTag{};

/// Returns the lanes below `count` <= 64 for which the mask `test_lanes(first_lane)` is true. That may test
/// up to kRowPadding further lanes.
template <typename TestLanes>
HWY_INLINE SymbolMask select_lanes(std::size_t count, TestLanes test_lanes) {
  SymbolMask mask = 0;
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < kSymbolsPerMask; lane += simd::Lanes(kWordTag)) {
    if (lane >= count) break;
    std::array<std::uint8_t, sizeof(SymbolMask)> bytes{};
    simd::StoreMaskBits(kWordTag, test_lanes(lane), bytes.data());
    hwy::UnsignedFromSize<(simd::MaxLanes(kWordTag) + 7) / 8> bits = 0;
    std::memcpy(&bits, bytes.data(), sizeof bits);
    mask |= SymbolMask{bits} << lane;
  }
  return count == 0 ? 0 : mask & ~SymbolMask{0} >> (kSymbolsPerMask - count);
}

/// Removes the lowest of `lanes`, which are below `count`, and returns it. If there is none, returns the last
/// lane.
HWY_INLINE std::size_t take_lowest_lane(SymbolMask& lanes, std::size_t count) {
  return std::countr_zero(std::exchange(lanes, lanes & (lanes - 1)) | SymbolMask{1} << (count - 1));
}

/// Returns the lanes below `count` at which `values` has `value`.
HWY_INLINE SymbolMask match_value(const std::uint32_t* values, std::size_t count, std::uint32_t value) {
  return select_lanes(count, [=](std::size_t lane) HWY_ATTR {
    return simd::Eq(simd::LoadU(kWordTag, values + lane), simd::Set(kWordTag, value));
  });
}

/// Sets the `lanes` of `values`, which are below `count`. Accesses up to kRowPadding further elements.
template <typename Value>
HWY_INLINE void assign_lanes(SymbolMask lanes, std::size_t count, Value value, Value* values) {
  static constexpr auto kLaneBits = [] {
    std::array<Value, 32> bits{};
    for (std::size_t lane = 0; lane < bits.size(); ++lane) bits[lane] = 1U << lane;
    return bits;
  }();
  constexpr auto kTag = kValueTag<Value>;
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < kSymbolsPerMask; lane += simd::Lanes(kTag)) {
    if (lane >= count) break;
    const auto half_mask = simd::Set(kTag, get_low_bits(lanes >> (lane & 32)));
    const auto is_selected = simd::TestBit(half_mask, simd::LoadU(kTag, &kLaneBits[lane % 32]));
    simd::StoreU(simd::IfThenElse(is_selected, simd::Set(kTag, value), simd::LoadU(kTag, values + lane)),
                 kTag, values + lane);
  }
}

/// Calls `visit(lane, lanes)` once for each of `selected`, or for several `lanes` that have the target of
/// `lane`. Equal targets are mostly adjacent, so others are not combined.
template <typename Visit>
HWY_INLINE void visit_targets(const std::uint32_t* targets, std::size_t count, SymbolMask selected,
                              Visit visit) {
  constexpr int kMaxSingleCount = 6;
  if (std::popcount(selected) > kMaxSingleCount) {
    const SymbolMask repeated =
        selected >> 1 & select_lanes(count - 1, [=](std::size_t lane) HWY_ATTR {
          return simd::Eq(simd::LoadU(kWordTag, targets + lane), simd::LoadU(kWordTag, targets + lane + 1));
        });
    while ((selected & repeated) != 0) {
      const std::size_t lane = std::countr_zero(selected & repeated);
      const SymbolMask lanes = selected & match_value(targets, count, targets[lane]);
      visit(lane, lanes);
      selected ^= lanes;
    }
  }
  for (; selected != 0; selected &= selected - 1) visit(std::countr_zero(selected), std::nullopt);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
