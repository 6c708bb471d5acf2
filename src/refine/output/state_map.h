#pragma once

#include <optional>

#include "refine/context.h"
#include "refine/partition.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// One rank's share of the map from input states to output states.
class StateMap {
 public:
  /// Collective. Numbers the blocks of the final `partition` in order of their smallest member, and starts to
  /// store the state map and the lineage.
  StateMap(const RefineContext& context, const Partition& partition);

  /// Collective. Reads the state map of a checkpoint of Phase::kOutput.
  explicit StateMap(const RefineContext& context);

  /// Collective. Waits for any writes of the constructor, and then commits Phase::kOutput.
  void commit_writes(const RefineContext& context);

  Buffer<StateId> output_states;  ///< By LocalIndex. kNoState for an unreachable state.
  /// For each of Shard::chunks, the number of output states that have a member in a lower chunk.
  Buffer<StateId> first_output_states;

 private:
  std::optional<std::pair<DatasetWriter, DatasetWriter>> writers_;  ///< Of the state map and the lineage.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
