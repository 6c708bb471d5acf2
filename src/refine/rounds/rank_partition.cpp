#include "refine/rounds/rank_partition.h"

#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kUpdateGroupSize = 2048;

/// Positions and local indexes differ by a permutation within each chunk, which hides a scan from the
/// hardware prefetcher.
[[gnu::always_inline]] inline void prefetch_next_chunk(const Shard& shard, const auto& values,
                                                       std::size_t index) {
  prefetch_to_l2(values.data() + std::min(index + (std::size_t{1} << shard.chunk_bits), values.size()));
}

/// Returns the in-degree that adds 1 to the weighted size of a state. A state with the mean in-degree has
/// size 1, and so can be recognized as alone in its block.
std::uint64_t get_degree_per_size(const Shape& shape) {
  constexpr std::uint64_t kMeanDegreesPerSize = 4;
  // The sum of all sizes must fit the narrowest IDs of `shape`, so that both widths number equally.
  const std::uint64_t min_mean_degrees = get_id_width(shape.state_count) == IdWidth::k32
                                             ? shape.state_count / (UINT32_MAX - shape.state_count) + 1
                                             : 0;
  return shape.symbol_count * std::max(kMeanDegreesPerSize, min_mean_degrees) + 1;
}

}  // namespace

RankPartition::RankPartition(const RefineContext& context, std::span<const EdgeIndex> indexes,
                             const Subscriptions* subscriptions, Partition partition)
    : shard_(context.shard),
      batch_record_count_(context.options.batch_record_count),
      layout_(shard_.shape.state_count, shard_.placement.get_shares()),
      block_table_(shard_, layout_),
      chunk_positions_(shard_.chunks.size()),
      position_offsets_(shard_.local_state_count),
      splittable_states_(shard_.chunks.size() << shard_.chunk_bits),
      member_index_(shard_.chunks.size() << shard_.chunk_bits) {
  members_.reserve(shard_.chunks.size() << shard_.chunk_bits);
  parent_blocks_.reserve(members_.capacity());
  for (const EdgeIndex& edges : indexes) append_members(edges, subscriptions, partition);
  partition = {};
  count_blocks();
}

void RankPartition::append_members(const EdgeIndex& edges, const Subscriptions* subscriptions,
                                   const Partition& partition) {
  for (const StateId first_state : edges.get_chunk_starts()) {
    chunk_positions_[shard_.placement.locate_state(first_state).index >> shard_.chunk_bits] =
        Position(chunk_starts_.size() << shard_.chunk_bits);
    chunk_starts_.push_back(first_state);
  }
  const std::uint64_t degree_per_size = get_degree_per_size(shard_.shape);
  const std::uint32_t offset_mask = (1U << shard_.chunk_bits) - 1;
  for (std::size_t offset = 0; offset < edges.get_position_count(); ++offset) {
    const StateId state = edges.get_state(offset);
    StateBlock member;
    std::uint64_t in_degree = 0;
    if (state != kNoState) {
      const LocalIndex index = shard_.placement.locate_state(state).index;
      position_offsets_[index] = offset & offset_mask;
      member = partition[index];
      prefetch_next_chunk(shard_, partition, index);
      if (subscriptions != nullptr) in_degree = subscriptions->get_in_degree(index);
    }
    BlockMembership membership{member.block, 1, get_low_bits(state) & offset_mask, member.size_class, 0};
    if (in_degree >= degree_per_size) membership.set_weighted_size(1 + in_degree / degree_per_size);
    if (can_split(member.size_class)) splittable_states_.insert_state(Position(members_.size()));
    members_.push_back(membership);
    parent_blocks_.push_back(member.parent_block);
  }
}

/// Collective. Fills the block table.
void RankPartition::count_blocks() {
  // The root block has all states at first, and needs no sorting.
  const auto needs_sorting = [](BlockMembership member) {
    return member.block != kRootBlock && member.size_class != SizeClass::kLeaf;
  };
  Buffer<SortKey<BlockId, StateCount>> pairs;
  pairs.reserve(std::ranges::count_if(members_, needs_sorting) + 1);
  StateCount root_size = 0;
  for (const BlockMembership member : members_) {
    root_size += member.block == kRootBlock ? member.get_weighted_size() : 0;
    if (needs_sorting(member)) pairs.push_back({member.block, member.get_weighted_size()});
  }
  if (root_size != 0) pairs.push_back({kRootBlock, root_size});
  sort_keys(pairs);

  Outbox<BlockMemberCount> member_counts(shard_.rank_count);
  for (std::size_t first = 0, end = 0; first < pairs.size(); first = end) {
    StateCount size = 0;
    for (; end < pairs.size() && pairs[end].get_high() == pairs[first].get_high(); ++end)
      size += pairs[end].get_low();
    block_table_.announce_members(pairs[first].get_high(), shard_.rank, size, member_counts);
  }
  pairs = {};
  block_table_.add_unsorted_blocks(exchange_records(shard_.communicator, member_counts).messages);
}

// The children of a block are consecutive, so a child index is the distance from the lowest of them.
ChangePages RankPartition::list_changes(BlockId first_block) const {
  Buffer<StateId> states;
  Buffer<StateId> blocks;
  const auto for_each_batch = [&](auto visit) {
    for (const std::span<const Chunk> chunks :
         plan_balanced_batches(shard_, batch_record_count_ >> shard_.chunk_bits)) {
      Buffer<StateId> parents;
      states.clear();
      blocks.clear();
      for (const Chunk& chunk : chunks) {
        for (RowOffset offset = 0; offset < chunk.state_count; ++offset) {
          const Position position = get_local_position(chunk.first_index.add_offset(offset));
          const BlockId block = members_[position].block;
          if (block == kNoBlock || block < first_block) continue;
          states.push_back(chunk.first_state + offset);
          blocks.push_back(block);
          parents.push_back(parent_blocks_[position]);
        }
      }
      visit(LookupPlan(shard_.rank_count, parents,
                       [&](StateId block) { return layout_.locate_block(BlockId(block)); }));
    }
  };
  Buffer<StateId> first_children(layout_.get_slot_count(shard_.rank), kNoBlock);
  for_each_batch(
      [&](const LookupPlan& plan) { plan.lower_values(shard_.communicator, blocks, first_children); });
  ChangePages changes;
  for_each_batch([&](const LookupPlan& plan) {
    Buffer<StateId> first_siblings;
    ArrayLookup<StateId>(shard_.communicator, first_children)
        .read_values(plan, first_siblings, CallMode::kCollective);
    Buffer<ChildChange>& page = changes.emplace_back(states.size());
    for (std::size_t index = 0; index < states.size(); ++index)
      page[index] = {states[index], blocks[index] - first_siblings[index] + 1};
  });
  return changes;
}

Partition RankPartition::copy_partition() const {
  Partition partition(position_offsets_.size());
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const Position position = get_local_position(index);
    prefetch_next_chunk(shard_, members_, position);
    prefetch_next_chunk(shard_, parent_blocks_, position);
    partition[index] = get_state_block(index);
  }
  return partition;
}

Buffer<TouchedState> RankPartition::find_remainders(std::span<const RemainderMove> moves,
                                                    std::span<const Buffer<TouchedState>> touched_lists) {
  Buffer<BlockId> blocks(moves.size());
  std::ranges::transform(moves, blocks.begin(), &RemainderMove::block);
  return member_index_.find_remainders(members_, touched_lists, blocks);
}

void RankPartition::move_remainders(std::span<const RemainderMove> moves,
                                    std::span<const Buffer<TouchedState>> touched_lists,
                                    ChangeVisitor visit) {
  Buffer<TouchedState> remainders = find_remainders(moves, touched_lists);
  Buffer<Assignment> assignments(moves.size());
  std::ranges::transform(moves, assignments.begin(), &RemainderMove::assignment);
  apply_assignments(remainders, assignments, visit);
}

void RankPartition::apply_assignments(std::span<TouchedState> states, std::span<const Assignment> assignments,
                                      ChangeVisitor visit) {
  // Most touched states stay as they are. These flags fit the cache better than the assignments.
  Buffer<bool> has_effect(assignments.size());
  std::ranges::transform(assignments, has_effect.begin(), [](Assignment assignment) {
    return (assignment.child_index | static_cast<StateId>(!can_split(assignment.size_class))) != 0;
  });
  std::size_t count = 0;
  for (const TouchedState state : states) {
    states[count] = state;
    count += static_cast<std::size_t>(has_effect[state.key_index]);
  }
  for (std::size_t first = 0; first < count; first += kUpdateGroupSize) {
    const std::span<TouchedState> group = states.subspan(first, std::min(kUpdateGroupSize, count - first));
    if (shard_.profile.compresses_segments) sort_by_state(group);
    update_members(group, assignments, visit);
  }
}

/// Ascending states compress best. Requires at most kUpdateGroupSize `states`.
void RankPartition::sort_by_state(std::span<TouchedState> states) const {
  std::array<TouchedState, kUpdateGroupSize> unsorted;
  std::array<SortKey<StateId, std::uint32_t>, kUpdateGroupSize> pairs;
  for (std::uint32_t index = 0; index < states.size(); ++index) {
    unsorted[index] = states[index];
    pairs[index] = {get_state(states[index].position), index};
  }
  sort_keys(std::span(pairs).first(states.size()));
  for (std::size_t index = 0; index < states.size(); ++index)
    states[index] = unsorted[pairs[index].get_low()];
}

/// Requires at most kUpdateGroupSize `states`, each with a new block or alone in its old one.
void RankPartition::update_members(std::span<const TouchedState> states,
                                   std::span<const Assignment> assignments, ChangeVisitor visit) {
  std::array<MemberUpdate, kUpdateGroupSize> updates;
  std::array<ChildChange, kUpdateGroupSize> changes;
  std::size_t update_count = 0;
  std::size_t change_count = 0;
  for (std::size_t index = 0; index < states.size(); ++index) {
    const TouchedState later_state = states[std::min(index + kPrefetchDistance, states.size() - 1)];
    __builtin_prefetch(&members_[later_state.position], 1);
    __builtin_prefetch(&parent_blocks_[later_state.position], 1);
    __builtin_prefetch(&assignments[later_state.key_index]);
    const Position position = states[index].position;
    const Assignment assignment = assignments[states[index].key_index];
    BlockMembership member = members_[position];
    if (!can_split(member.size_class)) continue;  // Since an earlier round of the same batch.
    const StateId state = get_state(position);
    member.size_class = assignment.size_class;
    if (assignment.has_new_block()) {
      parent_blocks_[position] = std::exchange(member.block, assignment.get_block());
      changes[change_count++] = {state, assignment.child_index};
    }
    members_[position] = member;
    updates[update_count++] = {state, member.block, assignment.size_class};
    if (can_split(assignment.size_class)) {
      member_index_.add_member(member.block, position);
    } else {
      splittable_states_.erase_state(position);
    }
  }
  visit({updates.data(), update_count}, {changes.data(), change_count});
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
