#pragma once

#include <cstdint>
#include <limits>

#include "base/scratch_file.h"

namespace dfamin {

/// What the rounds need beside the input rows and the edge index: the partition, the fingerprints, the
/// subscriptions, the keys of a wide round and a batch of messages.
inline constexpr std::uint64_t kRoundBytesPerState = 96;
/// The same during a jump, which adds depths, values, shortcuts and a queue.
inline constexpr std::uint64_t kJumpBytesPerState = 120;

/// What one rank may use. It may differ between ranks, so it only decides whether data is in memory or in a
/// scratch file: never a block number, nor the sequence of collective operations.
struct RankMemory {
  std::uint64_t budget_bytes = std::numeric_limits<std::uint64_t>::max();
  ScratchSpace* scratch_space = nullptr;  ///< If null, everything stays in memory.

  /// Returns what `used_bytes` leave of the budget.
  std::uint64_t get_spare_bytes(std::uint64_t used_bytes) const {
    return budget_bytes - std::min(budget_bytes, used_bytes);
  }
};

}  // namespace dfamin
