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

/// Keeps arrays in scratch files during a stage of a jump that does not use them, if memory is short.
class SpilledArrays {
 public:
  explicit SpilledArrays(const Shard& shard)
      : is_enabled_(lacks_memory(shard, kJumpBytesPerState)), store_(shard.memory, "jump") {
    store_.set_used_bytes(shard.memory.budget_bytes);
  }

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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
