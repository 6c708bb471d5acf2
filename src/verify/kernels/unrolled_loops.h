// Loops whose short counts are unpredictable. Each writes a group of constant size, of which later writes
// overwrite the excess.
#pragma once

#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Appends `make_element(index)` to `list` for each index below `count`. Also calls it for the other indexes
/// below `kGroupSize`.
template <std::size_t kGroupSize, typename Element>
[[gnu::always_inline]] inline void append_elements(std::size_t count, Buffer<Element>& list,
                                                   auto make_element) {
  const std::size_t size = list.size();
  list.resize(size + count + kGroupSize);
  Element* elements = list.data() + size;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < kGroupSize; ++index) elements[index] = make_element(index);
#pragma GCC unroll 1
  for (std::size_t index = kGroupSize; index < count; ++index) elements[index] = make_element(index);
  list.resize(size + count);
}

/// Sets each patch's element of `patch_values` to its row's element of `row_values`.
template <typename Value>
void spread_to_patches(const PackedRows& rows, std::span<const std::type_identity_t<Value>> row_values,
                       std::span<Value> patch_values) {
  constexpr std::size_t kGroupSize = 16;
  for (std::size_t row = 0; row < row_values.size(); ++row) {
    const Value value = row_values[row];
    const std::size_t end = rows.patch_offsets[row + 1];
    std::size_t patch = rows.patch_offsets[row];
    if (end + kGroupSize > patch_values.size()) {
      std::fill(patch_values.data() + patch, patch_values.data() + end, value);
      continue;
    }
    do {
      std::fill_n(&patch_values[patch], kGroupSize, value);
      patch += kGroupSize;
    } while (patch < end);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
