#include "automaton/table_memory.h"

#include <fmt/core.h>

#include "base/machine.h"
#include "base/units.h"

namespace dfamin {

void reserve_table(DenseRows& rows, std::uint64_t row_count, std::string_view path) {
  const std::uint64_t size = row_count * (sizeof(Label) + rows.symbol_count * sizeof(StateId));
  const auto make_error = [&] {
    return OutOfMemoryError(fmt::format("{}: out of memory: its table of {} states and {} symbols needs {}",
                                        path, format_count(row_count), format_count(rows.symbol_count),
                                        format_bytes(size)));
  };
  if (size > get_available_memory_bytes()) throw make_error();
  try {
    rows.labels.reserve(row_count);
    rows.targets.reserve(row_count * rows.symbol_count);
  } catch (const std::bad_alloc&) {
    throw make_error();
  }
}

}  // namespace dfamin
