#include "cli/allocator.h"

#ifdef DFAMIN_USES_JEMALLOC
#include <jemalloc/jemalloc.h>

#include <mutex>
#include <vector>

// On a virtual machine the first touch of a page costs more than computing on it, so freed memory stays in
// one arena for later phases to reuse, in huge pages. See journal/scaling.md.
const char* malloc_conf =
    "thp:always,narenas:1,oversize_threshold:0,dirty_decay_ms:60000,background_thread:true";

void dfamin::select_thread_arena(unsigned thread_index) {
  constexpr unsigned kThreadsPerArena = 4;  // See journal/single-machine.md.
  static std::mutex mutex;
  static std::vector<unsigned> arenas{0};
  const std::scoped_lock lock(mutex);
  // After a failure, the thread stays in arena 0.
  for (std::size_t size = sizeof(unsigned); arenas.size() <= thread_index / kThreadsPerArena;) {
    mallctl("arenas.create", &arenas.emplace_back(0), &size, nullptr, 0);
  }
  mallctl("thread.arena", nullptr, nullptr, &arenas[thread_index / kThreadsPerArena], sizeof(unsigned));
}
#else
void dfamin::select_thread_arena(unsigned /*thread_index*/) {}  // A sanitizer supplies the allocator.
#endif
