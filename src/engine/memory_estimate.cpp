#include "engine/memory_estimate.h"

#include <algorithm>

namespace dfamin {
namespace {

/// The partition, the fingerprints, the block table and a jump or the keys of a wide round.
constexpr std::uint64_t kRoundMemoryPerState = 100;
/// A share of the directory of the index, and of the subscriptions.
constexpr std::uint64_t kRoundMemoryPerPatch = 2;
constexpr std::uint64_t kIndexMemoryPerPatch = 10;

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

/// The arrays of the states and of the ghosts, which cannot spill. Index rounds and jumps adapt to it.
std::uint64_t estimate_sweep_memory(const InputStatistics& input) {
  // The first patches of a row mostly repeat the targets of its neighbors. Each further one may be a ghost.
  constexpr std::uint64_t kSharedPatchesPerState = 4;
  const std::uint64_t state_count = input.shape.state_count;
  const std::uint64_t id_bytes = input.get_id_bytes();
  // Targets that take this much do not repeat, so each is a ghost.
  constexpr std::uint64_t kMinScatteredBytesPerPatch = 4;
  const bool is_scattered = input.input_bytes >= kMinScatteredBytesPerPatch * input.patch_count;
  const std::uint64_t shared_count =
      is_scattered ? 0 : std::min(input.patch_count, kSharedPatchesPerState * state_count);
  // A ghost has 32-bit values in both ID widths.
  return (17 + 5 * id_bytes) * state_count + 4 * shared_count + 13 * (input.patch_count - shared_count);
}

}  // namespace

bool expects_sweep_rounds(const InputStatistics& input) {
  constexpr std::uint64_t kMaxPatchesPerState = 12;
  return input.shape.state_count >= RefineOptions().min_swept_state_count &&
         input.patch_count <= kMaxPatchesPerState * input.shape.state_count;
}

std::uint64_t estimate_extra_run_bytes(const InputStatistics& input) {
  // The unsorted run and the index. The partition of a hot target also has a sorted copy.
  constexpr std::uint64_t kBytesPerRun = 22;
  // The figures for a patch include about three runs for two patches.
  return kBytesPerRun * (input.run_count - std::min(input.run_count, input.patch_count * 3 / 2));
}

MemoryEstimate estimate_memory(const InputStatistics& input) {
  const std::uint64_t state_count = input.shape.state_count;
  const std::uint64_t patch_count = input.patch_count;
  // The figures are for 32-bit IDs, which are half of the bytes.
  const auto scale_bytes = [&](std::uint64_t bytes) { return bytes * (4 + input.get_id_bytes()) / 8; };
  const std::uint64_t search_bytes = scale_bytes(estimate_search_memory(state_count, patch_count));
  const std::uint64_t round_bytes =
      scale_bytes(kRoundMemoryPerState * state_count + kRoundMemoryPerPatch * patch_count);
  std::uint64_t memory_bytes = std::max(search_bytes, round_bytes);
  if (expects_sweep_rounds(input)) {
    // The buffers of the ranks do not shrink with the input, so it needs no less than the largest unswept
    // one.
    const std::uint64_t min_bytes =
        memory_bytes / state_count * std::min(state_count, estimate_min_swept_state_count(input));
    memory_bytes = std::clamp(estimate_sweep_memory(input), min_bytes, memory_bytes);
  }
  const std::uint64_t index_bytes = kIndexMemoryPerPatch * patch_count + estimate_extra_run_bytes(input);
  return {memory_bytes, input.input_bytes + std::max(search_bytes, round_bytes + index_bytes),
          std::max(search_bytes, round_bytes)};
}

void limit_batch_memory(std::uint64_t batch_bytes, RefineOptions& options) {
  // A record exists in the outbox, encoded, on the wire and in the inbox, and may get a reply.
  constexpr std::uint64_t kBytesPerRecord = 64;
  options.batch_record_count =
      std::min<std::uint64_t>(options.batch_record_count, batch_bytes / kBytesPerRecord);
  options.verification_batch_bytes = batch_bytes;
}

}  // namespace dfamin
