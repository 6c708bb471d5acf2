#include "refine/jumps/skip_pointers.h"

#include "refine/jumps/jump_columns.h"
#include "refine/search/batches.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

SkipPointers::SkipPointers(const RefineContext& context, std::span<const StateId> parents,
                           std::span<const SearchDepth> depths, std::span<const std::uint32_t> parameters)
    : offsets_(parents.size() + 1, 0) {
  Buffer<SkipPointer> longest(parents.size(), SkipPointer{});
  SearchDepth max_depth = 0;
  for (LocalIndex index{}; index < parents.size(); ++index) {
    offsets_[index + 1] = offsets_[index];
    if (parameters[index] == JumpRecord::kFixed || parents[index] == kNoState) continue;
    longest[index] = {parents[index], parameters[index]};
    const std::uint32_t count = std::max(std::countr_zero(depths[index]) + 1 - kMinLevel, 0);
    offsets_[index + 1] += std::min(count, UINT32_MAX - offsets_[index]);
    max_depth = std::max(max_depth, depths[index]);
  }
  skip_pointers_.assign(offsets_.back(), SkipPointer{});
  max_depth = all_reduce_value(context.shard.communicator, max_depth, std::ranges::max);

  Worklist worklist(context);
  for (int level = 1; level < static_cast<int>(get_bit_width(max_depth)); ++level) {
    worklist.keep_states([&](LocalIndex index) {
      return std::countr_zero(depths[index]) >= level && longest[index].ancestor != kNoState;
    });
    const auto double_pointer = [&](LocalIndex index, SkipPointer second_half) {
      SkipPointer& pointer = longest[index];
      const std::uint64_t threshold = second_half.threshold + (std::uint64_t{1} << (level - 1));
      pointer = {second_half.ancestor,
                 narrow_cast(std::clamp<std::uint64_t>(threshold, pointer.threshold, UINT32_MAX))};
      if (level >= kMinLevel && std::cmp_less(level - kMinLevel, offsets_[index + 1] - offsets_[index]))
        skip_pointers_[offsets_[index] + level - kMinLevel] = pointer;
    };
    worklist.look_up_targets<SkipPointer>(
        longest, [&](LocalIndex index) { return longest[index].ancestor; }, double_pointer);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
