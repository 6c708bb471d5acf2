#pragma once

#include <tuple>

#include "refine/split/spill_store.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Calls `action()`. If `is_memory_short`, the `buffers` are empty meanwhile, and their elements are in a
/// scratch file; pointers into them become invalid. Throws ScratchError.
template <typename... T>
void run_with_spilled_buffers(const Shard& shard, bool is_memory_short, auto action, Buffer<T>&... buffers) {
  if (!is_memory_short) return action();
  SpillStore store({0, shard.memory.scratch_space}, "values");
  // A statement of its own, because the arguments of store_values live until its end.
  std::tuple<StoredBuffer<T>...> stored_buffers{store.store_values(std::exchange(buffers, {}))...};
  action();
  std::apply([&](auto&... stored) { ((buffers = stored.take_values()), ...); }, stored_buffers);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
