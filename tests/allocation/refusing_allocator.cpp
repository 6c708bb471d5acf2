#include "tests/allocation/refusing_allocator.h"

#include <atomic>
#include <cstdlib>
#include <new>

#include "base/memory_budget.h"

namespace {

constinit std::atomic<std::int64_t> allocation_count = 0;
constinit std::atomic<std::int64_t> refused_index = -1;
constinit std::atomic<std::size_t> min_refusable_new_size = 0;

bool is_refused() { return dfamin::can_refuse_allocation() && allocation_count++ == refused_index; }

void* allocate_or_throw(std::size_t size, std::size_t alignment) {
  void* memory = nullptr;
  if ((size >= min_refusable_new_size && is_refused()) || posix_memalign(&memory, alignment, size) != 0)
    throw std::bad_alloc();
  return memory;
}

}  // namespace

void dfamin::schedule_refusal(std::int64_t allocation_index, std::size_t min_new_size) {
  allocation_count = 0;
  refused_index = allocation_index;
  min_refusable_new_size = min_new_size;
}

std::int64_t dfamin::get_allocation_count() { return allocation_count; }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
void* operator new(std::size_t size) { return allocate_or_throw(size, alignof(std::max_align_t)); }
void* operator new(std::size_t size, std::align_val_t alignment) {
  return allocate_or_throw(size, std::max(static_cast<std::size_t>(alignment), sizeof(void*)));
}
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept { return std::malloc(size); }
void* operator new[](std::size_t size) { return operator new(size); }
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size*/) noexcept { std::free(memory); }
void operator delete(void* memory, std::align_val_t /*alignment*/) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  std::free(memory);
}
void operator delete[](void* memory) noexcept { std::free(memory); }
void operator delete[](void* memory, std::size_t /*size*/) noexcept { std::free(memory); }

extern "C" void* reallocarray(void* memory, std::size_t count, std::size_t element_size) noexcept {
  return is_refused() ? nullptr : std::realloc(memory, count * element_size);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
