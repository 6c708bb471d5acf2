// The memory figures of a ResourceEstimate.
#pragma once

#include "engine/resources.h"

namespace dfamin {

/// The fields are those of ResourceEstimate.
struct MemoryEstimate {
  std::uint64_t memory_bytes;
  std::uint64_t in_memory_bytes;
  std::uint64_t index_round_bytes;  ///< `memory_bytes` if the job takes index rounds or jumps.
};

/// Assumes that the job's rows have the patches of `input`.
MemoryEstimate estimate_memory(const InputStatistics& input);

/// Whether the job may run sweep rounds. It decides by the distinct targets, which are fewer than the
/// patches.
bool expects_sweep_rounds(const InputStatistics& input);

/// Returns the size of the runs of the edge index beyond those that the figures for a patch include.
std::uint64_t estimate_extra_run_bytes(const InputStatistics& input);

}  // namespace dfamin
