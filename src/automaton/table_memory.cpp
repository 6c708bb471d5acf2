#include "automaton/table_memory.h"

#include <fmt/core.h>

#include "base/machine.h"
#include "base/units.h"

namespace dfamin {

template <typename Id>
void reserve_table(BasicDenseRows<Id>& rows, std::uint64_t row_count, std::string_view path) {
  const std::uint64_t size = row_count * (sizeof(Label) + rows.symbol_count * sizeof(Id));
  const auto make_error = [&] {
    return OutOfMemoryError(fmt::format("{}: out of memory: its table of {} states and {} symbols needs {}",
                                        path, format_count(row_count), format_count(rows.symbol_count),
                                        format_bytes(size)));
  };
  if (size > get_available_memory_bytes()) throw make_error();
  if (sizeof(Id) < get_id_bytes(get_id_width(row_count))) {
    throw InvalidInputError(fmt::format("{}: state_count is {}, expected at most {} for a table in memory",
                                        path, row_count, get_max_state_count(IdWidth::k32)));
  }
  try {
    rows.labels.reserve(row_count);
    rows.targets.reserve(row_count * rows.symbol_count);
  } catch (const std::bad_alloc&) {
    throw make_error();
  }
}

template void reserve_table(BasicDenseRows<std::uint32_t>&, std::uint64_t, std::string_view);
template void reserve_table(BasicDenseRows<std::uint64_t>&, std::uint64_t, std::string_view);

}  // namespace dfamin
