#include "rows/ordered_row.h"

#include "rows/row_digest.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/ordered_row.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

/// The loops have no branches, so the compiler vectorizes them.
std::optional<std::uint64_t> copy_records(std::span<const EdgeRecord> records, StateCount state_count,
                                          StateId* HWY_RESTRICT targets) {
  const StateId source = records[0].source;
  const auto symbol_count = narrow_cast(records.size());
  StateId mismatches = 0;
  StateId max_target = 0;
  for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol) {
    const EdgeRecord& record = records[symbol];
    mismatches |= (record.source ^ source) | (record.symbol ^ symbol) | (targets[symbol] ^ kNoState);
    max_target = std::max<StateId>(max_target, record.target);
  }
  if (mismatches != 0 || max_target >= state_count) return std::nullopt;
  std::uint64_t row_sum = 0;
  for (std::size_t symbol = 0; symbol < symbol_count; ++symbol) {
    targets[symbol] = records[symbol].target;
    row_sum += hash_transition(symbol, records[symbol].target);
  }
  return row_sum;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(copy_records);

std::optional<std::uint64_t> copy_ordered_row(std::span<const EdgeRecord> records, StateCount state_count,
                                              StateId* targets) {
  return HWY_DYNAMIC_DISPATCH(copy_records)(records, state_count, targets);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
