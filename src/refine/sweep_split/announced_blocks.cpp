// An announcement is empty, or has a section of Candidates and one of HeavySizes.
#include "refine/sweep_split/announced_blocks.h"

#include "refine/split/sections.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct HeavySize {
  BlockId block;
  PackedId weighted_size;
};

}  // namespace

std::size_t choose_announcement_limit(const Shard& shard, const RefineOptions& options) {
  constexpr std::size_t kCandidatesPerNarrowState = 8;
  /// So many cost each rank about as much as the two exchanges that they save on hundreds of machines.
  constexpr std::size_t kMaxTotalCount = 1U << 19;
  return std::min(kCandidatesPerNarrowState * options.narrow_state_count, kMaxTotalCount / shard.rank_count);
}

Bytes encode_announcement(std::span<const Candidate> candidates, std::span<const StateId> heavy_blocks,
                          BlockTable& block_table) {
  if (candidates.empty() && heavy_blocks.empty()) return {};
  Buffer<HeavySize> sizes;
  for (const StateId block : heavy_blocks)
    sizes.push_back({BlockId(block), block_table.get_size(BlockId(block))});
  Bytes announcement;
  append_section(announcement, candidates);
  append_section(announcement, sizes);
  return announcement;
}

AnnouncedBlocks::AnnouncedBlocks(const Shard& shard, const RefineOptions& options,
                                 std::span<const Bytes> announcements, BlockId next_block,
                                 BlockTable& block_table) {
  choose_child_indexes(shard, read_announcements(announcements), block_table);
  Buffer<SortKey<StateId, std::uint32_t>> order;
  for (std::uint32_t index = 0; index < candidates_.size(); ++index) {
    if (candidates_[index].heavy_block == kNoBlock || outcomes_[index].heavy_child_index != 0)
      order.push_back({candidates_[index].first_state, index});
  }
  sort_keys(order);
  for (const auto key : order) {
    const BlockId block = outcomes_[key.get_low()].block = BlockId(next_block + new_block_count_++);
    const StateCount size = candidates_[key.get_low()].weighted_size;
    renumbered_size_ += size;
    if (can_split(classify_new_block(size, options.heavy_block_size)) &&
        block_table.get_layout().locate_block(block).rank == shard.rank)
      block_table.get_size(block) = size;
  }
}

boost::unordered_flat_map<StateId, StateId> AnnouncedBlocks::read_announcements(
    std::span<const Bytes> announcements) {
  boost::unordered_flat_map<StateId, StateId> heavy_sizes;
  Buffer<Candidate> candidates;
  Buffer<HeavySize> sizes;
  first_candidates_.push_back(0);
  for (const Bytes& announcement : announcements) {
    ByteReader reader(announcement);
    read_section(reader, candidates);
    read_section(reader, sizes);
    candidates_.append(candidates);
    first_candidates_.push_back(candidates_.size());
    for (const auto [block, size] : sizes) heavy_sizes.emplace(block, size);
  }
  return heavy_sizes;
}

void AnnouncedBlocks::choose_child_indexes(const Shard& shard,
                                           boost::unordered_flat_map<StateId, StateId> heavy_sizes,
                                           BlockTable& block_table) {
  const BlockLayout& layout = block_table.get_layout();
  HeavyTallies tallies;
  Buffer<HeavyPosition> positions;
  for (const auto [first_state, size, block] : candidates_) {
    if (block != kNoBlock)
      positions.push_back(
          tallies.add_subblock({.block = block, .first_state = first_state, .weighted_size = size}));
  }
  const auto get_size = [&](BlockId block) -> StateId& {
    const auto entry = heavy_sizes.find(block);
    if (entry == heavy_sizes.end()) throw CorruptDataError("no rank has announced the size of a heavy block");
    return layout.locate_block(block).rank == shard.rank ? block_table.get_size(block) : entry->second;
  };
  tallies.set_decisions(
      layout, decide_heavy_blocks(tallies.list_tallies(layout, shard.rank_count), get_size).decisions);
  const HeavyPosition* position = positions.data();
  outcomes_.reserve(candidates_.size());
  for (const Candidate& candidate : candidates_)
    outcomes_.push_back(
        {kNoBlock, candidate.heavy_block == kNoBlock ? 0 : tallies.get_child_index(*position++)});
}

void AnnouncedBlocks::complete_assignments(Rank receiver, std::span<SweepAssignment> assignments) const {
  const std::size_t first = first_candidates_[receiver];
  const std::size_t count = first_candidates_[receiver + 1] - first;
  for (SweepAssignment& assignment : assignments) {
    if (!assignment.has_new_block()) continue;
    if (assignment.block >= count) throw CorruptDataError("an assignment names no announced candidate");
    const std::size_t index = first + assignment.block;
    const auto [block, heavy_child_index] = outcomes_[index];
    if (block == kNoBlock) {
      assignment = assign_old_block(candidates_[index].weighted_size, assignment.is_duplicate);
      continue;
    }
    assignment.block = StateId{block};
    if (heavy_child_index != 0) assignment.child_index = heavy_child_index;
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
