#pragma once

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// How a rank uses the memory that the checks do not need. It may differ between ranks.
struct MemoryPlan {
  std::size_t sweep_batch_bytes = 0;  ///< For the sweeps over the output rows.
  std::size_t retention_bytes = 0;    ///< For decoded output rows, which spares later sweeps their reads.
  std::size_t read_ahead_bytes = 0;   ///< For the stored columns of later checks.
  std::size_t stolen_key_count = 0;   ///< A thief keeps the keys of its signatures, and stops at this many.
};

inline MemoryPlan plan_memory(const Shard& shard, std::size_t batch_bytes) {
  // The arrays of the checks, and their batches.
  constexpr std::size_t kCheckBytesPerState = 90;
  // This holds the rows of a typical compiled automaton, decompressed.
  constexpr std::size_t kRetainedBytesPerState = 64;
  // The other half is slack.
  const std::size_t usable_bytes =
      shard.memory.get_spare_bytes(kCheckBytesPerState * shard.local_state_count) / 2;
  // A key takes about 24 bytes, so the stolen ones fill most of that slack at worst.
  const std::size_t stolen_key_count = shard.local_state_count / 4 + usable_bytes / 32;
  if (!shard.store.is_remote())
    return {.sweep_batch_bytes = batch_bytes, .stolen_key_count = stolen_key_count};
  const std::size_t retention_bytes =
      std::min(kRetainedBytesPerState * shard.local_state_count, usable_bytes);
  const std::size_t read_ahead_bytes = std::min(batch_bytes / 4, (usable_bytes - retention_bytes) / 8);
  // Each batch costs a message to every node for each of its lookups, and requests the hot targets again.
  const std::size_t extra_batch_bytes =
      std::min(2 * batch_bytes, usable_bytes - retention_bytes - read_ahead_bytes);
  return {batch_bytes + extra_batch_bytes, retention_bytes, read_ahead_bytes, stolen_key_count};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
