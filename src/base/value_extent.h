// What selects the packing of a block of stable_codec.h.
#pragma once

#include <cstdint>
#include <span>

namespace dfamin {

struct ValueExtent {
  std::int32_t minimum;
  std::int32_t maximum;
  std::uint32_t coded_size;  ///< Of the zigzag values in 0, 1, 2 or 4 bytes each.
};

ValueExtent measure_values(std::span<const std::uint32_t> values);

}  // namespace dfamin
