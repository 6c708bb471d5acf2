#include "engine/resources.h"

#include <algorithm>
#include <bit>

#include "automaton/renumbering.h"
#include "rows/renumbering_costs.h"

namespace dfamin {
namespace {

/// The partition, the fingerprints, the block table and a jump or the keys of a wide round.
constexpr std::uint64_t kRoundMemoryPerState = 100;
/// A share of the directory of the index, and of the subscriptions.
constexpr std::uint64_t kRoundMemoryPerPatch = 2;
constexpr std::uint64_t kIndexMemoryPerPatch = 10;
/// The unsorted runs, and the index.
constexpr std::uint64_t kScratchPerPatch = 16;
/// The same for a run into a hot target, whose partition also has a sorted copy.
constexpr std::uint64_t kScratchPerRun = 22;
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

/// The search for reachable states and depths cannot use scratch files. It holds a target for every patch.
/// For rows with few patches, it may also hold their symbols and build a forest.
std::uint64_t estimate_search_memory(std::uint64_t state_count, std::uint64_t patch_count) {
  constexpr std::uint64_t kMemoryPerState = 80;
  constexpr std::uint64_t kMemoryPerTwoPatches = 9;
  constexpr std::uint64_t kForestMemoryPerPatch = 16;
  constexpr std::uint64_t kMaxForestPatchesPerState = 18;
  return std::max(kMemoryPerState * state_count + kMemoryPerTwoPatches * patch_count / 2,
                  kForestMemoryPerPatch * std::min(patch_count, kMaxForestPatchesPerState * state_count));
}

/// Returns the least state count from which an input like `input` is expected to run sweep rounds.
std::uint64_t estimate_min_swept_state_count(const InputStatistics& input) {
  constexpr std::uint64_t kMinScatteredBytesPerState = 2;  // A scattered target does not compress.
  const bool may_be_scattered = input.input_bytes >= kMinScatteredBytesPerState * input.shape.state_count;
  return RefineOptions().min_swept_state_count * (may_be_scattered ? kScatteredSweepFactor : 1);
}

/// Whether the job may run sweep rounds. It decides by the distinct targets, which are fewer than the
/// patches.
bool expects_sweep_rounds(const InputStatistics& input) {
  constexpr std::uint64_t kMaxPatchesPerState = 12;
  return input.shape.state_count >= RefineOptions().min_swept_state_count &&
         input.patch_count <= kMaxPatchesPerState * input.shape.state_count;
}

/// The arrays of the states and of the ghosts, which cannot spill. It does not cover a jump.
std::uint64_t estimate_sweep_memory(const InputStatistics& input) {
  // The first patches of a row mostly repeat the targets of its neighbors. Each further one may be a ghost.
  constexpr std::uint64_t kSharedPatchesPerState = 4;
  const std::uint64_t state_count = input.shape.state_count;
  const std::uint64_t id_bytes = get_id_bytes(get_id_width(state_count));
  const std::uint64_t shared_count = std::min(input.patch_count, kSharedPatchesPerState * state_count);
  return (17 + 5 * id_bytes) * state_count + id_bytes * shared_count +
         (5 + 2 * id_bytes) * (input.patch_count - shared_count);
}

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
  const std::uint64_t patch_count = input.patch_count;
  const std::uint64_t search_bytes = estimate_search_memory(state_count, patch_count);
  const std::uint64_t round_bytes = kRoundMemoryPerState * state_count + kRoundMemoryPerPatch * patch_count;
  // The figures for a patch include about three runs for two patches.
  const std::uint64_t extra_run_count = input.run_count - std::min(input.run_count, patch_count * 3 / 2);
  const std::uint64_t extra_run_bytes = kScratchPerRun * extra_run_count;
  const std::uint64_t storage_bytes = estimate_storage(state_count, input.input_bytes, input.is_permuted);
  std::uint64_t memory_bytes = std::max(search_bytes, round_bytes);
  std::uint64_t scratch_bytes = input.input_bytes + kScratchPerPatch * patch_count + extra_run_bytes;
  if (expects_sweep_rounds(input)) {
    // The buffers of the ranks do not shrink with the input, so it needs no less than the largest unswept
    // one.
    const std::uint64_t min_bytes =
        memory_bytes / state_count * std::min(state_count, estimate_min_swept_state_count(input));
    memory_bytes = std::clamp(estimate_sweep_memory(input), min_bytes, memory_bytes);
    scratch_bytes += kSweepScratchPerState * state_count;
  }
  return {.memory_bytes = memory_bytes,
          .storage_bytes = storage_bytes,
          .in_memory_bytes =
              input.input_bytes +
              std::max(search_bytes, round_bytes + kIndexMemoryPerPatch * patch_count + extra_run_bytes),
          .scratch_bytes = scratch_bytes,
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

void limit_batch_memory(std::uint64_t batch_bytes, RefineOptions& options) {
  // A record exists in the outbox, encoded, on the wire and in the inbox, and may get a reply.
  constexpr std::uint64_t kBytesPerRecord = 64;
  options.batch_record_count =
      std::min<std::uint64_t>(options.batch_record_count, batch_bytes / kBytesPerRecord);
  options.verification_batch_bytes = batch_bytes;
}

}  // namespace dfamin
