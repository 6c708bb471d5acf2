#include "cli/allocator.h"

#ifdef DFAMIN_USES_JEMALLOC
#include <jemalloc/jemalloc.h>

#include <cstdint>
#include <mutex>
#include <vector>

// On a virtual machine the first touch of a page costs more than computing on it, so freed memory stays in
// one arena for later phases to reuse, in huge pages. See journal/scaling.md.
const char* malloc_conf =
    "thp:always,narenas:1,oversize_threshold:0,lg_extent_max_active_fit:40,dirty_decay_ms:60000,"
    "background_thread:true,max_background_threads:1";

namespace {

/// An arena maps its first memory in small steps that are not multiples of a huge page. That costs thousands
/// of small page faults, and each mapping stalls the faults of other threads. One large allocation,
/// which is never touched, makes it skip those steps. See journal/single-machine.md.
unsigned reserve_address_space(unsigned arena) {
  constexpr std::size_t kReservedBytes = 64 << 20;
  if (void* memory = mallocx(kReservedBytes, MALLOCX_ARENA(arena))) dallocx(memory, 0);
  return arena;
}

/// Returns arena 0 after a failure.
unsigned create_arena() {
  unsigned arena = 0;
  std::size_t size = sizeof arena;
  return mallctl("arenas.create", &arena, &size, nullptr, 0) == 0 ? reserve_address_space(arena) : 0;
}

}  // namespace

void dfamin::configure_allocator() {
  // jemalloc 5.3 creates arena 0 before it applies oversize_threshold, so that arena would still return each
  // free range of 8 MiB to the kernel at once. See journal/single-machine.md.
  std::size_t threshold = SIZE_MAX;
  mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold, sizeof threshold);
  reserve_address_space(0);
}

void dfamin::select_thread_arena(unsigned thread_index) {
  constexpr unsigned kThreadsPerArena = 4;  // See journal/single-machine.md.
  static std::mutex mutex;
  static std::vector<unsigned> arenas{0};
  const std::scoped_lock lock(mutex);
  while (arenas.size() <= thread_index / kThreadsPerArena) arenas.push_back(create_arena());
  mallctl("thread.arena", nullptr, nullptr, &arenas[thread_index / kThreadsPerArena], sizeof(unsigned));
}
#else
// A sanitizer supplies the allocator.
void dfamin::configure_allocator() {}
void dfamin::select_thread_arena(unsigned /*thread_index*/) {}
#endif
