#pragma once

namespace dfamin {

/// Makes the calling thread allocate from an arena that it shares with few other `thread_index` values. This
/// trades some memory for less lock contention among the many ranks of one process.
void select_thread_arena(unsigned thread_index);

}  // namespace dfamin
