#include "refine/sweep_split/heavy_tallies.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Returns whether `total` now has the preferred subblock of `part`.
bool add_tally(HeavyTally& total, const HeavyTally& part) {
  total.subblock_count += part.subblock_count;
  total.touched_size += part.touched_size;
  if (!is_preferred_subblock(part.preferred_size, part.preferred_state, total.preferred_size,
                             total.preferred_state))
    return false;
  total.preferred_size = part.preferred_size;
  total.preferred_state = part.preferred_state;
  return true;
}

}  // namespace

HeavyPosition HeavyTallies::add_subblock(const SweepKey& subblock) {
  const auto [found, is_new] = indexes_.try_emplace(subblock.block, narrow_cast(entries_.size()));
  if (is_new) entries_.push_back({.tally = {.block = BlockId(subblock.block)}});
  Entry& entry = entries_[found->second];
  if (add_tally(entry.tally,
                {kNoBlock, 1, subblock.weighted_size, subblock.weighted_size, subblock.first_state}))
    entry.preferred_ordinal = entry.tally.subblock_count;
  return {found->second, entry.tally.subblock_count};
}

Outbox<HeavyTally> HeavyTallies::list_tallies(const BlockLayout& layout, Rank rank_count) const {
  Outbox<HeavyTally> outbox(rank_count);
  for (const Entry& entry : entries_)
    outbox[layout.locate_block(entry.tally.block).rank].push_back(entry.tally);
  return outbox;
}

void HeavyTallies::set_decisions(const BlockLayout& layout, const Outbox<HeavyDecision>& decisions) {
  Buffer<std::size_t> cursors(decisions.size(), 0);
  for (Entry& entry : entries_) {
    const Rank owner = layout.locate_block(entry.tally.block).rank;
    if (cursors[owner] == decisions[owner].size())
      throw CorruptDataError("a rank has sent fewer decisions than it received tallies");
    entry.decision = decisions[owner][cursors[owner]++];
  }
}

HeavyOutcome decide_heavy_blocks(const Outbox<HeavyTally>& tallies,
                                 absl::FunctionRef<StateId&(BlockId)> get_size) {
  boost::unordered_flat_map<StateId, HeavyTally> totals;
  for (const Buffer<HeavyTally>& message : tallies) {
    for (const HeavyTally& tally : message) add_tally(totals.try_emplace(tally.block).first->second, tally);
  }
  HeavyOutcome outcome;
  for (auto& [block, total] : totals) {
    StateId& size = get_size(BlockId(block));
    const bool has_remainder = size != total.touched_size;
    const StateCount retained_size =
        has_remainder ? size - total.touched_size : StateId{total.preferred_size};
    outcome.renumbered_size += size - retained_size;
    size = retained_size;
    if (has_remainder) {
      total.preferred_state = kNoState;
    } else {
      outcome.retained_states.push_back(total.preferred_state);
    }
    total.subblock_count = 0;  // From here on, it counts the child indexes that are given out.
  }
  std::ranges::sort(outcome.retained_states, {}, [](PackedId state) { return StateId{state}; });
  for (const Buffer<HeavyTally>& message : tallies) {
    Buffer<HeavyDecision>& decisions = outcome.decisions.emplace_back();
    for (const HeavyTally& tally : message) {
      HeavyTally& total = totals.find(tally.block)->second;
      const auto retains_subblock =
          static_cast<std::uint32_t>(tally.preferred_state == total.preferred_state);
      decisions.push_back({total.subblock_count, retains_subblock});
      total.subblock_count += tally.subblock_count - retains_subblock;
    }
  }
  return outcome;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
