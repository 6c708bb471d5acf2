#include "base/value_extent.h"

#include <algorithm>
#include <limits>

#include "base/varint.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/value_extent.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

/// The compiler vectorizes it.
ValueExtent reduce_values(std::span<const std::uint32_t> values) {
  using Word = std::uint32_t;
  std::int32_t minimum = std::numeric_limits<std::int32_t>::max();
  std::int32_t maximum = std::numeric_limits<std::int32_t>::min();
  auto coded_size = static_cast<Word>(values.size_bytes());
  for (const Word value : values) {
    minimum = std::min(minimum, static_cast<std::int32_t>(value));
    maximum = std::max(maximum, static_cast<std::int32_t>(value));
    const Word zigzag = encode_zigzag(value);
    const Word is_short_mask = -Word{zigzag >> 16 == 0};
    coded_size += -Word{zigzag == 0} + -Word{zigzag >> 8 == 0} + is_short_mask + is_short_mask;
  }
  return {minimum, maximum, coded_size};
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(reduce_values);

ValueExtent measure_values(std::span<const std::uint32_t> values) {
  return HWY_DYNAMIC_DISPATCH(reduce_values)(values);
}

}  // namespace dfamin
#endif
