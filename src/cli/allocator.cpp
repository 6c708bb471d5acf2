#include "cli/allocator.h"

#ifdef DFAMIN_USES_JEMALLOC
#include <jemalloc/jemalloc.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>
#include <new>
#include <span>
#include <utility>
#include <vector>

#include "base/machine.h"
#include "base/memory_budget.h"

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

std::uint64_t measure_usage() {
  std::uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
  std::size_t heap_bytes = 0;
  std::size_t size = sizeof heap_bytes;
  mallctl("stats.resident", &heap_bytes, &size, nullptr, 0);
  // jemalloc counts pages that are still untouched. The kernel counts stacks and the rest of huge pages.
  const dfamin::ResidentSize resident = dfamin::get_resident_size();
  return std::max<std::uint64_t>(heap_bytes + resident.file_bytes, resident.total_bytes);
}

void purge_free_memory() { mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0); }

/// Leaves it to the MemoryBudget when freed memory returns to the kernel.
void disable_decay() {
  ssize_t no_decay = -1;
  mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &no_decay, sizeof no_decay);
  // It would have no deadline, so every free of a large block would wake it.
  bool has_background_thread = false;
  mallctl("background_thread", nullptr, nullptr, &has_background_thread, sizeof has_background_thread);
}

/// Touching one byte can make a whole huge page resident, which no allocation has announced. A small limit
/// has no margin for that.
void restrict_huge_pages(std::uint64_t limit_bytes) {
  constexpr std::uint64_t kMinHugePageLimitBytes = 512 << 20;
  if (limit_bytes < kMinHugePageLimitBytes) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
}

extent_hooks_t* default_hooks = nullptr;

/// jemalloc never unmaps memory. If it filled the address space under RLIMIT_AS, no thread could start again.
void* map_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size, std::size_t alignment,
                 bool* is_zeroed, bool* is_committed, unsigned arena) {
  constexpr std::size_t kStackReserveBytes = 64 << 20;
  if (size > kStackReserveBytes / 4 || dfamin::can_refuse_allocation()) {
    // A trial mapping would itself take the reserve from a thread that starts meanwhile.
    rlimit limit{};
    getrlimit(RLIMIT_AS, &limit);
    if (dfamin::get_resident_size().mapped_bytes + size + kStackReserveBytes > limit.rlim_cur) return nullptr;
  }
  return default_hooks->alloc(default_hooks, address, size, alignment, is_zeroed, is_committed, arena);
}

void install_extent_hooks() {
  std::size_t size = sizeof(void*);
  mallctl("arena.0.extent_hooks", &default_hooks, &size, nullptr, 0);
  static extent_hooks_t hooks = *default_hooks;
  hooks.alloc = map_extent;
  // Called through custom hooks, the default one deadlocks jemalloc 5.3 if the first call of a thread frees a
  // large block. On Linux, any adjacent extents may merge, which is what false means.
  hooks.merge = [](extent_hooks_t*, void*, std::size_t, void*, std::size_t, bool, unsigned) { return false; };
  extent_hooks_t* new_hooks = &hooks;
  mallctl("arena.0.extent_hooks", nullptr, nullptr, &new_hooks, size);
}

/// A job starts a thread for each pending read. With the usual stacks of 8 MiB, those would use up the
/// reserve of map_extent. 2 MiB is glibc's own default where `ulimit -s` is unlimited.
void limit_stack_size() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 2 << 20);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

/// A thread reports its smaller allocations to the budget in sums of this size.
constexpr std::size_t kReportSize = 64 << 10;
constinit thread_local std::size_t unreported_bytes = 0;

[[gnu::noinline]] void* report_and_allocate(std::size_t size, bool is_refusable, auto allocate) {
  dfamin::MemoryBudget& budget = dfamin::get_process_budget();
  const bool can_refuse = is_refusable && dfamin::can_refuse_allocation();
  // Refusing the large allocations first makes the exception come from bulk data, not from shared state.
  const std::uint64_t percent =
      can_refuse && size >= kReportSize ? dfamin::kJobMemoryPercent : dfamin::kNodeMemoryPercent;
  const std::size_t reported_bytes = std::max(size, std::exchange(unreported_bytes, 0));
  void* memory = budget.begin_allocation(reported_bytes, percent) || !can_refuse ? allocate() : nullptr;
  budget.finish_allocation(reported_bytes);
  if (memory == nullptr) budget.record_failure(size);
  return memory;
}

/// Returns the result of `allocate`, or null if the budget refuses `size` bytes.
void* allocate_within_budget(std::size_t size, bool is_refusable, auto allocate) {
  unreported_bytes += size;
  return unreported_bytes < kReportSize ? allocate() : report_and_allocate(size, is_refusable, allocate);
}

void* allocate_or_throw(std::size_t size, auto allocate) {
  void* memory = allocate_within_budget(size, size >= dfamin::kMinRefusableNewBytes, allocate);
  return memory != nullptr ? memory : throw std::bad_alloc();
}

}  // namespace

// Containers allocate with operator new, and Buffer with reallocarray. jemalloc supplies operator delete.
// NOLINTBEGIN(misc-new-delete-overloads,cert-dcl54-cpp,readability-inconsistent-declaration-parameter-name)
void* operator new(std::size_t size) {
  return allocate_or_throw(size, [=] { return std::malloc(size); });
}
void* operator new(std::size_t size, std::align_val_t alignment) {
  return allocate_or_throw(size, [=] { return aligned_alloc(static_cast<std::size_t>(alignment), size); });
}
void* operator new[](std::size_t size) { return operator new(size); }
void* operator new[](std::size_t size, std::align_val_t alignment) { return operator new(size, alignment); }

extern "C" void* reallocarray(void* memory, std::size_t count, std::size_t element_size) noexcept {
  std::size_t size = 0;
  if (__builtin_mul_overflow(count, element_size, &size)) return nullptr;
  return allocate_within_budget(size, /*is_refusable=*/true, [=] { return std::realloc(memory, size); });
}
// NOLINTEND(misc-new-delete-overloads,cert-dcl54-cpp,readability-inconsistent-declaration-parameter-name)

void dfamin::configure_node_memory(std::uint64_t limit_bytes) {
  get_process_budget().set_limit(limit_bytes, {measure_usage, purge_free_memory});
  disable_decay();
  restrict_huge_pages(limit_bytes);
  install_extent_hooks();
  limit_stack_size();
}

void dfamin::release_read_only_pages() {
  const auto release_segments = [](dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
    const auto page_size = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
      // Rounds inward, because a partial page could also hold writable data.
      const std::uintptr_t address = object->dlpi_addr + segment.p_vaddr;
      const std::uintptr_t begin = (address + page_size - 1) / page_size * page_size;
      const std::uintptr_t end = (address + segment.p_filesz) / page_size * page_size;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      if (begin < end) madvise(reinterpret_cast<void*>(begin), end - begin, MADV_DONTNEED);
    }
    return 0;
  };
  dl_iterate_phdr(release_segments, nullptr);
}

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
void dfamin::configure_node_memory(std::uint64_t /*limit_bytes*/) {}
void dfamin::release_read_only_pages() {}
void dfamin::select_thread_arena(unsigned /*thread_index*/) {}
#endif
