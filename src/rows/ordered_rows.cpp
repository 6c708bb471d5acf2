#include "rows/ordered_rows.h"

#include "rows/row_digest.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/ordered_rows.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

/// The inner loop has no branches, so the compiler vectorizes it.
std::size_t copy_records(std::span<const EdgeRecord> records, IdShape shape, StateId first_state,
                         StateId* HWY_RESTRICT targets, std::uint64_t* HWY_RESTRICT row_sums) {
  const std::uint32_t symbol_count = shape.symbol_count;
  const std::size_t row_count = records.size() / symbol_count;
  const EdgeRecord* row_records = records.data();
  for (std::size_t row = 0; row < row_count; ++row, row_records += symbol_count, targets += symbol_count) {
    const StateId source = first_state + narrow_cast(row);
    StateId mismatches = 0;
    std::uint64_t row_sum = 0;
    std::uint32_t expected_symbol = 0;
    for (std::size_t symbol = 0; symbol < symbol_count; ++symbol) {
      const EdgeRecord& record = row_records[symbol];
      const StateId target = targets[symbol] = record.target;
      mismatches |= (record.source ^ source) | (record.symbol ^ expected_symbol++) |
                    static_cast<StateId>(target >= shape.state_count);
      row_sum += hash_transition(symbol, target);
    }
    if (mismatches != 0) return row;
    row_sums[row] = row_sum;
  }
  return row_count;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(copy_records);

std::size_t copy_ordered_rows(std::span<const EdgeRecord> records, IdShape shape, StateId first_state,
                              StateId* targets, std::uint64_t* row_sums) {
  return HWY_DYNAMIC_DISPATCH(copy_records)(records, shape, first_state, targets, row_sums);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
