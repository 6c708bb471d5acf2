#include "refine/jumps/shortcuts.h"

#include "refine/search/batches.h"

namespace dfamin {

Shortcuts::Shortcuts(const RefineContext& context, std::span<const StateId> parents,
                     std::span<const std::uint32_t> depths, std::span<const std::uint32_t> parameters)
    : offsets_(parents.size() + 1, 0) {
  Buffer<Shortcut> longest(parents.size(), Shortcut{});
  std::uint32_t max_depth = 0;
  for (LocalIndex index{}; index < parents.size(); ++index) {
    offsets_[index + 1] = offsets_[index];
    if (parameters[index] == JumpRecord::kFixed || parents[index] == kNoState) continue;
    longest[index] = {parents[index], parameters[index]};
    const std::uint32_t count = std::max(std::countr_zero(depths[index]) + 1 - kMinLevel, 0);
    offsets_[index + 1] += std::min(count, UINT32_MAX - offsets_[index]);
    max_depth = std::max(max_depth, depths[index]);
  }
  shortcuts_.assign(offsets_.back(), Shortcut{});
  max_depth = all_reduce_value(context.shard.communicator, max_depth, std::ranges::max);

  Worklist worklist(context);
  for (int level = 1; level < static_cast<int>(std::bit_width(max_depth)); ++level) {
    worklist.keep_states([&](LocalIndex index) {
      return std::countr_zero(depths[index]) >= level && longest[index].ancestor != kNoState;
    });
    const auto double_shortcut = [&](LocalIndex index, Shortcut second_half) {
      Shortcut& shortcut = longest[index];
      const std::uint64_t threshold = second_half.threshold + (std::uint64_t{1} << (level - 1));
      shortcut = {second_half.ancestor, static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
                                            threshold, shortcut.threshold, kNoState))};
      if (level >= kMinLevel && std::cmp_less(level - kMinLevel, offsets_[index + 1] - offsets_[index]))
        shortcuts_[offsets_[index] + level - kMinLevel] = shortcut;
    };
    worklist.look_up_targets<Shortcut>(
        longest, [&](LocalIndex index) { return longest[index].ancestor; }, double_shortcut);
  }
}

}  // namespace dfamin
