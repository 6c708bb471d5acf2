#pragma once

#include <optional>

#include "refine/bitmap.h"
#include "refine/certificate/block_records.h"
#include "refine/context.h"
#include "refine/partition.h"
#include "rows/lineage.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// One rank's share of the map from input states to output states.
class StateMap {
 public:
  /// Collective. Numbers the blocks of the final `partition` in order of their smallest member. Takes four
  /// exchanges if a rank's states fit a batch.
  StateMap(const RefineContext& context, Partition partition, BlockRecords records);

  /// Collective. Reads the state map of a checkpoint of Phase::kOutput.
  explicit StateMap(const RefineContext& context);

  /// Starts to store the state map, the lineage and the records, unless they have been read. Not collective.
  void start_writes(const RefineContext& context);

  /// Collective. Waits for any writes of start_writes, and then commits Phase::kOutput.
  void commit_writes(const RefineContext& context);

  Buffer<StateId> output_states;  ///< By LocalIndex. kNoState for an unreachable state.
  /// For each of Shard::chunks, the number of output states that have a member in a lower chunk.
  Buffer<StateId> first_output_states;

 private:
  struct Writers {
    DatasetWriter state_map;
    DatasetWriter lineage;
    DatasetWriter records;
  };

  /// The certificate of the representatives of one chunk.
  struct CertificatePiece {
    Buffer<Lineage> lineages;
    Bytes records;
  };

  /// Replaces the element of `output_states` of each representative, which is its parent, by its own number.
  void number_representatives(const Shard& shard, const Bitmap& is_representative,
                              std::span<const std::uint32_t> birth_rounds);

  std::vector<CertificatePiece> unwritten_pieces_;  ///< For each of Shard::chunks.
  std::optional<Writers> writers_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
