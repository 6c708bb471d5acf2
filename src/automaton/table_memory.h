#pragma once

#include <string_view>

#include "automaton/types.h"

namespace dfamin {

/// Reserves `row_count` rows of `rows.symbol_count` symbols for the uncompressed table of the file `path`.
/// Throws OutOfMemoryError, also if the kernel would grant more than the machine has and kill the process
/// later.
template <typename Id>
void reserve_table(BasicDenseRows<Id>& rows, std::uint64_t row_count, std::string_view path);

}  // namespace dfamin
