// Replaces the allocation functions of the program, to refuse allocations of threads with a JobThreadScope.
#pragma once

#include <cstddef>
#include <cstdint>

namespace dfamin {

/// Refuses the refusable allocation with the given index, counted from this call over all threads. Those of
/// operator new are refusable from `min_new_size` bytes on, and those of a Buffer always.
void schedule_refusal(std::int64_t allocation_index, std::size_t min_new_size);

/// Returns the number of refusable allocations since schedule_refusal.
std::int64_t get_allocation_count();

}  // namespace dfamin
