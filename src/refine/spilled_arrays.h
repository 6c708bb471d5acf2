// Index rounds and jumps in the memory of sweep rounds (docs/reference/memory.md, "Deep inputs").
#pragma once

#include <functional>

#include "refine/split/spill_store.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Converts a figure for 32-bit IDs of a step in which half the bytes are IDs.
constexpr std::uint64_t scale_to_id_width(std::uint64_t bytes) { return bytes * (1 + kWordsPerId) / 2; }

/// Whether this rank has scratch files, and under `bytes_per_state`, which is a figure for 32-bit IDs.
inline bool lacks_memory(const Shard& shard, std::uint64_t bytes_per_state) {
  return shard.memory.scratch_space != nullptr &&
         shard.memory.budget_bytes < scale_to_id_width(bytes_per_state) * shard.local_state_count;
}

/// Keeps arrays in scratch files during a step that does not use them, if memory is short.
class SpilledArrays {
 public:
  /// For a stage of a jump.
  explicit SpilledArrays(const Shard& shard)
      : SpilledArrays(shard, lacks_memory(shard, kJumpBytesPerState), "jump") {}

  /// `content_name` is that of ScratchWriter.
  SpilledArrays(const Shard& shard, bool is_memory_short, const char* content_name)
      : is_enabled_(is_memory_short), store_({0, shard.memory.scratch_space}, content_name) {}

  /// `array` must not be used, moved or destroyed until restore_arrays.
  template <typename T>
  void spill_array(Buffer<T>& array) {
    if (!is_enabled_) return;
    const auto stored = std::make_shared<StoredBuffer<T>>(store_.store_values(std::exchange(array, {})));
    restorers_.emplace_back([&array, stored] { array = stored->take_values(); });
  }

  /// Throws ScratchError.
  void restore_arrays() {
    for (const auto& restore_array : std::exchange(restorers_, {})) restore_array();
  }

 private:
  bool is_enabled_;
  SpillStore store_;
  std::vector<std::function<void()>> restorers_;
};

/// Calls `action()`. If `is_memory_short`, the `arrays` are empty meanwhile, and their elements are in a
/// scratch file; pointers into them become invalid. Throws ScratchError.
template <typename... T>
void run_with_spilled_arrays(const Shard& shard, bool is_memory_short, auto action, Buffer<T>&... arrays) {
  SpilledArrays spilled(shard, is_memory_short, "values");
  (spilled.spill_array(arrays), ...);
  action();
  spilled.restore_arrays();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
