#pragma once

#include <cstdint>

namespace dfamin {

/// Applies the allocator settings that need a call. Call it once, at the start of the process.
void configure_allocator();

/// Makes the process's MemoryBudget enforce `limit_bytes`, and adapts the allocator, huge pages and thread
/// stacks to a process that must survive a shortage. Call it before any other thread starts.
void configure_node_memory(std::uint64_t limit_bytes);

/// Removes the read-only segments of the program and its libraries from the resident set, so that pages used
/// only at start-up do not count against the memory limit. A minor fault maps those that are used again.
void release_read_only_pages();

/// Makes the calling thread allocate from an arena that it shares with few other `thread_index` values. This
/// trades some memory for less lock contention among the many ranks of one process.
void select_thread_arena(unsigned thread_index);

}  // namespace dfamin
