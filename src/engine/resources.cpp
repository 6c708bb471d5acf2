#include "engine/resources.h"

#include <algorithm>

namespace dfamin {

ResourceEstimate estimate_resources(const Shape& shape, std::uint64_t patch_count,
                                    std::uint64_t input_bytes) {
  // Both are fitted to measured peaks; see journal/memory-limit.md.
  // The partition, fingerprints, the block table, and the keys of a round that touches every state or a jump.
  constexpr std::uint64_t kMemoryPerState = 270;
  // An entry of the edge index, its share of the directory, and a subscription.
  constexpr std::uint64_t kMemoryPerPatch = 11;
  // The log, the state map, the lineage, search depths and a jump.
  constexpr std::uint64_t kStoragePerState = 56;
  // The unsorted runs of the index, and the index.
  constexpr std::uint64_t kScratchPerPatch = 20;
  const std::uint64_t state_bytes = kMemoryPerState * shape.state_count;
  return {.memory_bytes = state_bytes + patch_count,
          .storage_bytes = input_bytes + kStoragePerState * shape.state_count,
          .in_memory_bytes = state_bytes + input_bytes + kMemoryPerPatch * patch_count,
          .scratch_bytes = input_bytes + kScratchPerPatch * patch_count};
}

std::uint64_t estimate_search_memory(const Shape& shape) {
  constexpr std::uint64_t kMemoryPerState = 64;
  return shape.state_count * (kMemoryPerState + shape.symbol_count * sizeof(StateId));
}

void limit_batch_memory(std::uint64_t batch_bytes, RefineOptions& options) {
  // A record exists in the outbox, encoded, on the wire and in the inbox, and may get a reply.
  constexpr std::uint64_t kBytesPerRecord = 64;
  options.batch_record_count =
      std::min<std::uint64_t>(options.batch_record_count, batch_bytes / kBytesPerRecord);
  options.verification_batch_bytes = batch_bytes;
}

}  // namespace dfamin
