// Has the disk figures, and combines them with those of memory_estimate.h.
#include "engine/resources.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "automaton/renumbering.h"
#include "engine/memory_estimate.h"
#include "rows/renumbering_costs.h"

namespace dfamin {
namespace {

/// The unsorted runs, and the index.
constexpr std::uint64_t kScratchPerPatch = 16;
/// The delta rows.
constexpr std::uint64_t kSweepScratchPerPatch = 10;
/// The regions, the records, and the keys and replies of the widest sweep round.
constexpr std::uint64_t kSweepScratchIdsPerState = 16;
/// The log of sweep rounds, the state map and the certificate.
constexpr std::uint64_t kSweepStorageIdsPerState = 5;
/// The log, the state map and the certificate.
constexpr std::uint64_t kStoragePerState = 32;
/// The saved depths and parents, which the checkpoints name until the job ends.
constexpr std::uint64_t kLastingSaveStoragePerState = 12;
/// The other saves of a jump, and the outdated ones until their deletion. They are gone before the output.
constexpr std::uint64_t kTransientSaveStoragePerState = 32;
/// The two permutations and the internal state map.
constexpr std::uint64_t kRenumberingIdsPerState = 3;
constexpr std::uint64_t kRowMarginDivisor = 8;

std::uint64_t estimate_index_scratch(const InputStatistics& input) {
  return input.input_bytes + kScratchPerPatch * input.patch_count + estimate_extra_run_bytes(input);
}

/// `row_bytes` is the size of one stored copy of the rows. A renumbering stores two more than the output.
std::uint64_t estimate_storage(const InputStatistics& input, std::uint64_t row_bytes, bool is_renumbered) {
  const StateNumber state_count = input.shape.state_count;
  return std::max(row_bytes, kTransientSaveStoragePerState * state_count) +
         (kStoragePerState + kLastingSaveStoragePerState) * state_count +
         (is_renumbered ? 2 * row_bytes + kRenumberingIdsPerState * input.get_id_bytes() * state_count : 0);
}

/// Targets that compress in one numbering may not do so in another.
std::uint64_t estimate_max_row_bytes(const InputStatistics& input) {
  const std::uint64_t row_bytes =
      std::max(input.input_bytes, input.patch_count * std::bit_width(input.shape.state_count) / 8);
  return row_bytes + row_bytes / kRowMarginDivisor;
}

/// The job may renumber any large input.
std::uint64_t estimate_max_storage(const InputStatistics& input) {
  return estimate_storage(input, estimate_max_row_bytes(input),
                          input.is_permuted || input.shape.state_count >= kMinSortedStateCount);
}

/// Assumes that the job's rows have the patches of `input`.
ResourceEstimate estimate_for_patches(const InputStatistics& input) {
  const std::uint64_t state_count = input.shape.state_count;
  const MemoryEstimate memory = estimate_memory(input);
  const std::uint64_t storage_bytes = estimate_storage(input, input.input_bytes, input.is_permuted);
  return {
      .memory_bytes = memory.memory_bytes,
      .storage_bytes = storage_bytes,
      .in_memory_bytes = memory.in_memory_bytes,
      .scratch_bytes =
          estimate_index_scratch(input) +
          (expects_sweep_rounds(input) ? kSweepScratchIdsPerState * input.get_id_bytes() * state_count : 0),
      .extra_storage_bytes = estimate_max_storage(input) - storage_bytes};
}

/// With more patches than this in the user's numbering, the job renumbers the states.
std::uint64_t bound_copied_patch_count(const InputStatistics& input) {
  const auto sampled_count = static_cast<double>(input.patch_count + input.extra_patch_count);
  const double bound = kSortedPatchCost * sampled_count + get_renumbering_cost(input.shape.symbol_count) *
                                                              static_cast<double>(input.shape.state_count);
  return std::min(static_cast<std::uint64_t>(bound), input.shape.state_count * input.shape.symbol_count);
}

bool expects_renumbering(const InputStatistics& input) {
  return input.is_permuted || (input.extra_patch_count != 0 &&
                               input.input_bytes >= kMinScatteredRowBytes * input.shape.state_count);
}

/// Applies the job's rule to the rows of `input`, which are in the user's order.
bool passes_renumbering_rule(const InputStatistics& input, const InputStatistics& internal) {
  constexpr double kMaxBytesPerLine = 7;  // Sharded rule sets have 4 to 6.3.
  const auto get_mean = [&](std::uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(input.shape.state_count);
  };
  const double line_count =
      std::min(get_mean(input.patch_count), get_mean(input.input_bytes) / kMaxBytesPerLine);
  return compute_sorting_gain(get_mean(input.patch_count), line_count, get_mean(internal.patch_count)) >=
         get_renumbering_cost(input.shape.symbol_count);
}

/// Returns the rows that the job is expected to minimize. Those of a scattered input lose as large a share of
/// their patches among kSampleSpacing times as many rows as they gain among that many fewer.
InputStatistics predict_internal_input(const InputStatistics& input) {
  constexpr double kWindowRowCount = 1 << 21;  // The rows among which a stored row has found its reference.
  constexpr double kMaxStepCount = 1.5;
  constexpr std::uint64_t kMinPatchesPerState = 2;
  constexpr std::uint64_t kBytesPerPatch = 3;
  const StateNumber state_count = input.shape.state_count;
  if (!expects_renumbering(input) || input.extra_patch_count == 0) return input;
  const auto patch_count = static_cast<double>(input.patch_count);
  const double step_count =
      std::clamp(std::log(static_cast<double>(state_count) / kWindowRowCount) / std::log(kSampleSpacing), 0.0,
                 kMaxStepCount);
  InputStatistics internal = input;
  internal.scale_counts(std::max(
      std::pow(patch_count / (patch_count + static_cast<double>(input.extra_patch_count)), step_count),
      std::min(1.0, static_cast<double>(kMinPatchesPerState * state_count) / patch_count)));
  internal.input_bytes = std::min(input.input_bytes, kBytesPerPatch * internal.patch_count);
  // An uploader sorts only rows that have passed the job's rule.
  return input.is_permuted || passes_renumbering_rule(input, internal) ? internal : input;
}

/// For a job whose least memory holds only sweep rounds, on the rows `internal`. Its disk figures do not
/// cover index rounds either, nor a wrong prediction of the renumbering, unless the cluster has the memory
/// for those.
ResourceEstimate estimate_for_sweeps(const InputStatistics& input, const InputStatistics& internal) {
  const std::uint64_t state_count = input.shape.state_count;
  const std::uint64_t id_bytes = input.get_id_bytes();
  const MemoryEstimate memory = estimate_memory(internal);
  ResourceEstimate estimate{
      .memory_bytes = memory.memory_bytes,
      .storage_bytes = input.input_bytes + kSweepStorageIdsPerState * id_bytes * state_count,
      .in_memory_bytes = memory.in_memory_bytes,
      .scratch_bytes = internal.input_bytes + kSweepScratchPerPatch * internal.patch_count +
                       kSweepScratchIdsPerState * id_bytes * state_count,
      .extra_in_memory_bytes = memory.in_memory_bytes,
      .extra_scratch_bytes = estimate_index_scratch(internal),
      .extra_memory_bytes = memory.index_round_bytes};
  if (expects_renumbering(input)) {
    estimate.storage_bytes += 2 * internal.input_bytes + kRenumberingIdsPerState * id_bytes * state_count;
    // The shuffled rows, and the sorted ones without compression.
    estimate.scratch_bytes =
        std::max(estimate.scratch_bytes, input.input_bytes + input.input_bytes / kRowMarginDivisor +
                                             (id_bytes + 2) * internal.patch_count + 8 * state_count);
  }
  estimate.extra_storage_bytes =
      std::max(estimate_max_storage(input), estimate.storage_bytes) - estimate.storage_bytes;
  return estimate;
}

}  // namespace

ResourceEstimate estimate_resources(const InputStatistics& input) {
  const InputStatistics internal = predict_internal_input(input);
  if (const MemoryEstimate memory = estimate_memory(internal); memory.memory_bytes < memory.index_round_bytes)
    return estimate_for_sweeps(input, internal);
  ResourceEstimate estimate = estimate_for_patches(input);
  if (!input.is_permuted || input.extra_patch_count == 0) return estimate;
  // The job decides from another sample than the uploader, so it may keep the numbering of a permuted input.
  InputStatistics copy = input;
  copy.patch_count = bound_copied_patch_count(input);
  copy.input_bytes = estimate_max_row_bytes(copy);
  copy.is_permuted = false;
  const ResourceEstimate ordered = estimate_for_patches(copy);
  estimate.extra_storage_bytes =
      std::max(estimate_max_storage(input), copy.input_bytes + ordered.storage_bytes) -
      estimate.storage_bytes;
  estimate.extra_in_memory_bytes = ordered.in_memory_bytes;
  estimate.extra_scratch_bytes = ordered.scratch_bytes;
  return estimate;
}

}  // namespace dfamin
