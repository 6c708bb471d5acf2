#pragma once

#include "automaton/digest_formula.h"
#include "collective/communicator.h"

namespace dfamin {

/// How a job runs. Equal on all ranks. It selects code paths and encodings, and never changes a result or a
/// block number.
struct ExecutionProfile {
  /// Ranks read each other's arrays in place. Requires Communicator::has_shared_memory.
  bool shares_memory = false;
  /// Stored bytes cross a network, so that compressing them is worth the processor time.
  bool compresses_segments = false;
  /// Checkpoints can be resumed from, so the engine logs its rounds and saves its progress.
  bool is_resumable = false;
  DigestFormula digest_formula = DigestFormula::kCurrent;
};

/// For a job whose segments are in the memory of this process.
inline constexpr ExecutionProfile kInProcessProfile{.shares_memory = true};

/// For a job on one or more nodes of a cluster.
inline ExecutionProfile get_cluster_profile(const Communicator& communicator,
                                            DigestFormula digest_formula = DigestFormula::kCurrent) {
  return {.shares_memory = communicator.has_shared_memory(),
          .compresses_segments = true,
          .is_resumable = true,
          .digest_formula = digest_formula};
}

}  // namespace dfamin
