#include "verify/kernels/marked_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/marked_targets.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/lanes-inl.h"
#include "verify/kernels/unrolled_loops.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

HWY_FLATTEN void append_marked_targets(const RowWindow<NodeHandle>& window, Buffer<MarkedTarget>& selected) {
  constexpr int kGroupSize = 4;
  for (std::uint32_t row = 0; row < window.steps.size(); ++row) {
    for (std::size_t first = 0; first < window.symbol_count; first += kSymbolsPerMask) {
      const std::size_t count = std::min<std::size_t>(kSymbolsPerMask, window.symbol_count - first);
      const NodeHandle* targets = window.get_targets(row) + first;
      SymbolMask marked = select_lanes(count, [=](std::size_t lane) HWY_ATTR {
        return simd::TestBit(simd::LoadU(kWordTag, targets + lane), simd::Set(kWordTag, kHasDistance));
      });
      const auto make_target = [&](std::size_t lane) {
        return MarkedTarget{row, targets[lane] & ~kHasDistance, 0};
      };
      if (std::popcount(marked) > 2 * kGroupSize) {
        visit_targets(targets, count, marked,
                      [&](std::size_t lane, auto /*lanes*/) { selected.push_back(make_target(lane)); });
        continue;
      }
      append_elements<kGroupSize>(std::popcount(marked), selected, [&](std::size_t /*index*/) {
        return make_target(take_lowest_lane(marked, count));
      });
    }
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(append_marked_targets);

void list_marked_targets(const RowWindow<NodeHandle>& window, Buffer<MarkedTarget>& targets) {
  targets.clear();
  HWY_DYNAMIC_DISPATCH(append_marked_targets)(window, targets);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
