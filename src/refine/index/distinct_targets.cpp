#include "refine/index/forward_edges.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "refine/index/distinct_targets.cpp"
#include <hwy/foreach_target.h>

#include "refine/index/target_groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

/// Returns the end of the output.
HWY_FLATTEN StateId* copy_distinct_targets(std::span<const StateId> row, StateId* output) {
  for (std::size_t first = 0; first < row.size(); first += kSymbolsPerMask) {
    const StateId* targets = &row[first];
    const std::uint32_t width = std::min<std::size_t>(kSymbolsPerMask, row.size() - first);
    const auto find_group = [&](int symbol) HWY_ATTR { return find_value(targets, width, targets[symbol]); };
    for_each_group(get_full_mask(width), find_group,
                   [&](int symbol, SymbolMask) { *output++ = targets[symbol]; });
  }
  return output;
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(copy_distinct_targets);

void append_distinct_targets(std::span<const StateId> row, Buffer<StateId>& targets) {
  targets.resize(targets.size() + row.size());
  targets.resize(HWY_DYNAMIC_DISPATCH(copy_distinct_targets)(row, targets.end() - row.size()) -
                 targets.data());
}

}  // namespace dfamin
#endif
