// Has the disk figures, and combines them with those of memory_estimate.h.
#include "engine/resources.h"

#include <algorithm>
#include <bit>

#include "automaton/renumbering.h"
#include "engine/memory_estimate.h"
#include "rows/renumbering_costs.h"

namespace dfamin {
namespace {

/// The unsorted runs, and the index.
constexpr std::uint64_t kScratchPerPatch = 16;
/// The regions, the records, and the keys and replies of the widest sweep round.
constexpr std::uint64_t kSweepScratchPerState = 64;
/// The log, the state map and the certificate.
constexpr std::uint64_t kStoragePerState = 32;
/// The saved depths and parents, which the checkpoints name until the job ends.
constexpr std::uint64_t kLastingSaveStoragePerState = 12;
/// The other saves of a jump, and the outdated ones until their deletion. They are gone before the output.
constexpr std::uint64_t kTransientSaveStoragePerState = 32;
/// The two permutations and the internal state map.
constexpr std::uint64_t kRenumberingStoragePerState = 12;

/// `row_bytes` is the size of one stored copy of the rows. A renumbering stores two more than the output.
std::uint64_t estimate_storage(std::uint64_t state_count, std::uint64_t row_bytes, bool is_renumbered) {
  return std::max(row_bytes, kTransientSaveStoragePerState * state_count) +
         (kStoragePerState + kLastingSaveStoragePerState) * state_count +
         (is_renumbered ? 2 * row_bytes + kRenumberingStoragePerState * state_count : 0);
}

/// Targets that compress in one numbering may not do so in another.
std::uint64_t estimate_max_row_bytes(const InputStatistics& input) {
  constexpr std::uint64_t kRowMarginDivisor = 8;
  const std::uint64_t row_bytes =
      std::max(input.input_bytes, input.patch_count * std::bit_width(input.shape.state_count) / 8);
  return row_bytes + row_bytes / kRowMarginDivisor;
}

/// The job may renumber any large input.
std::uint64_t estimate_max_storage(const InputStatistics& input) {
  const StateNumber state_count = input.shape.state_count;
  return estimate_storage(state_count, estimate_max_row_bytes(input),
                          input.is_permuted || state_count >= kMinSortedStateCount);
}

/// Assumes that the job's rows have the patches of `input`.
ResourceEstimate estimate_for_patches(const InputStatistics& input) {
  const std::uint64_t state_count = input.shape.state_count;
  const MemoryEstimate memory = estimate_memory(input);
  const std::uint64_t storage_bytes = estimate_storage(state_count, input.input_bytes, input.is_permuted);
  return {.memory_bytes = memory.memory_bytes,
          .storage_bytes = storage_bytes,
          .in_memory_bytes = memory.in_memory_bytes,
          .scratch_bytes = input.input_bytes + kScratchPerPatch * input.patch_count +
                           estimate_extra_run_bytes(input) +
                           (expects_sweep_rounds(input) ? kSweepScratchPerState * state_count : 0),
          .extra_storage_bytes = estimate_max_storage(input) - storage_bytes};
}

/// With more patches than this in the user's numbering, the job renumbers the states.
std::uint64_t bound_copied_patch_count(const InputStatistics& input) {
  const auto sampled_count = static_cast<double>(input.patch_count + input.extra_patch_count);
  const double bound = kSortedPatchCost * sampled_count +
                       kRenumberingCostPerRow * static_cast<double>(input.shape.state_count);
  return std::min(static_cast<std::uint64_t>(bound), input.shape.state_count * input.shape.symbol_count);
}

}  // namespace

ResourceEstimate estimate_resources(const InputStatistics& input) {
  ResourceEstimate estimate = estimate_for_patches(input);
  if (input.extra_patch_count == 0) return estimate;
  // The job decides from another sample than the uploader, so it may keep the numbering of a permuted input.
  InputStatistics copy = input;
  copy.patch_count = bound_copied_patch_count(input);
  copy.input_bytes = estimate_max_row_bytes(copy);
  copy.is_permuted = false;
  const ResourceEstimate ordered = estimate_for_patches(copy);
  estimate.extra_storage_bytes =
      std::max(estimate_max_storage(input), copy.input_bytes + ordered.storage_bytes) -
      estimate.storage_bytes;
  estimate.ordered_in_memory_bytes = ordered.in_memory_bytes;
  estimate.ordered_scratch_bytes = ordered.scratch_bytes;
  return estimate;
}

}  // namespace dfamin
