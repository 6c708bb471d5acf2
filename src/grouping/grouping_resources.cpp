#include "grouping/grouping_resources.h"

namespace dfamin {
namespace {

/// The IDs, their index and the labels take 36 bytes, and the records and a table get half of the memory.
constexpr std::uint64_t kGroupingMemoryPerState = 80;
/// A row repeats the targets of earlier rows in a few patches, besides those that are new to its piece.
constexpr std::uint64_t kRepeatedPatchesPerState = 4;
constexpr double kMinPatchesPerEntry = 0.25;
constexpr std::uint64_t kBytesPerPatch = 3;

}  // namespace

InputStatistics estimate_grouped_input(const ShardStatistics& shards) {
  double state_count = shards.id_count;
  // Without missing transitions, this bound is exact but for matches and duplicates.
  if (!shards.shape.allows_missing_transitions)
    state_count =
        std::min(state_count * 1.25, static_cast<double>(shards.record_count) / shards.shape.symbol_count);
  InputStatistics input{
      {static_cast<StateNumber>(std::clamp<double>(state_count, 1, get_max_state_count(IdWidth::k64))),
       shards.shape.symbol_count}};
  // Unless the rows are random, sorting them saves most of the entries that a scattered numbering adds.
  const auto entry_count = static_cast<double>(shards.entry_count);
  const double patches_per_entry =
      std::max(kMinPatchesPerEntry, entry_count / static_cast<double>(shards.record_count + 1));
  input.patch_count = std::min(kRepeatedPatchesPerState * input.shape.state_count +
                                   static_cast<std::uint64_t>(patches_per_entry * entry_count),
                               input.shape.state_count * input.shape.symbol_count);
  input.input_bytes = std::min(shards.input_bytes, kBytesPerPatch * input.patch_count);
  return input;
}

ResourceEstimate estimate_job_resources(const InputStatistics& input, std::uint64_t record_bytes) {
  ResourceEstimate estimate = estimate_resources(input);
  if (record_bytes == 0) return estimate;
  const StateNumber state_count = input.shape.state_count;
  // A slice of a piece compresses worse. The records get a quarter of the memory.
  const std::uint64_t held_bytes = 3 * record_bytes / 2;
  estimate.memory_bytes = std::max(estimate.memory_bytes, kGroupingMemoryPerState * state_count);
  estimate.in_memory_bytes = std::max({estimate.in_memory_bytes, estimate.memory_bytes, 4 * held_bytes});
  estimate.scratch_bytes = std::max(estimate.scratch_bytes, held_bytes);
  estimate.storage_bytes += input.input_bytes + sizeof(UserId) * state_count;
  return estimate;
}

}  // namespace dfamin
