#include "refine/jumps/shortcuts.h"

namespace dfamin {

Shortcuts::Shortcuts(const Shard& shard, std::span<const StateId> parents,
                     std::span<const std::uint32_t> depths, std::span<const JumpRecord> records)
    : offsets_{0} {
  Buffer<Shortcut> longest(records.size(), Shortcut{});
  Buffer<LocalIndex> walkers;
  std::uint32_t max_depth = 0;
  for (LocalIndex index{}; index < records.size(); ++index) {
    offsets_.push_back(offsets_.back());
    if (!records[index].is_active() || parents[index] == kNoState) continue;
    longest[index] = {parents[index], records[index].parameter};
    walkers.push_back(index);
    offsets_.back() += std::max(std::countr_zero(depths[index]) + 1 - kMinLevel, 0);
    max_depth = std::max(max_depth, depths[index]);
  }
  shortcuts_.assign(offsets_.back(), Shortcut{});
  max_depth = all_reduce_value(shard.communicator, max_depth, std::ranges::max);

  Buffer<StateId> ancestors;
  for (int level = 1; level < static_cast<int>(std::bit_width(max_depth)); ++level) {
    ancestors.clear();
    for (const LocalIndex index : walkers) {
      if (std::countr_zero(depths[index]) < level || longest[index].ancestor == kNoState) continue;
      walkers[ancestors.size()] = index;
      ancestors.push_back(longest[index].ancestor);
    }
    walkers.resize(ancestors.size());
    const Buffer<Shortcut> second_halves = look_up_states<Shortcut>(shard, longest, ancestors);
    for (std::size_t walker = 0; walker < walkers.size(); ++walker) {
      Shortcut& shortcut = longest[walkers[walker]];
      const std::uint64_t threshold = second_halves[walker].threshold + (std::uint64_t{1} << (level - 1));
      shortcut = {second_halves[walker].ancestor, static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
                                                      threshold, shortcut.threshold, kNoState))};
      if (level >= kMinLevel) shortcuts_[offsets_[walkers[walker]] + level - kMinLevel] = shortcut;
    }
  }
}

}  // namespace dfamin
