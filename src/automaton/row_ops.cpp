#include "automaton/row_ops.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "automaton/row_ops.cpp"
#include <hwy/foreach_target.h>

#include "automaton/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

std::uint32_t group_equal_values(const StateId* values, std::uint32_t count, SymbolMask mask,
                                 SymbolMask* groups) {
  std::uint32_t group_count = 0;
  while (mask != 0) {
    const SymbolMask group = mask & find_value(values, count, values[std::countr_zero(mask)]);
    groups[group_count++] = group;
    mask ^= group;
  }
  return group_count;
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(find_differences);
HWY_EXPORT(group_equal_values);

SymbolMask find_differences(const StateId* left, const StateId* right, std::uint32_t count) {
  return HWY_DYNAMIC_DISPATCH(find_differences)(left, right, count);
}

std::uint32_t group_equal_values(const StateId* values, std::uint32_t count, SymbolMask mask,
                                 SymbolMask* groups) {
  return HWY_DYNAMIC_DISPATCH(group_equal_values)(values, count, mask, groups);
}

}  // namespace dfamin
#endif
