#include "refine/rounds/rank_partition.h"

#include "refine/prefetch_ahead.h"
#include "refine/rounds/restored_partition.h"
#include "shard/gather.h"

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
                             const Subscriptions* subscriptions, const Partition& partition)
    : shard_(context.shard),
      block_table_(shard_, /*needs_holders=*/true),
      chunk_positions_(shard_.chunks.size()),
      position_offsets_(shard_.local_state_count),
      splittable_states_(shard_.chunks.size() << shard_.chunk_bits),
      member_index_(shard_.chunks.size() << shard_.chunk_bits) {
  members_.reserve(shard_.chunks.size() << shard_.chunk_bits);
  parent_blocks_.reserve(members_.capacity());
  for (const EdgeIndex& edges : indexes) append_members(edges, subscriptions, partition);
  fill_block_table(
      context, partition,
      [&](LocalIndex index) { return members_[get_local_position(index)].get_weighted_size(); },
      block_table_);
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
                                                    const RoundKeys& keys) {
  Buffer<BlockId> blocks(moves.size());
  std::ranges::transform(moves, blocks.begin(), &RemainderMove::block);
  return member_index_.find_remainders(members_, keys, blocks);
}

void RankPartition::move_remainders(std::span<const RemainderMove> moves, const RoundKeys& keys,
                                    ChangeVisitor visit) {
  Buffer<TouchedState> remainders = find_remainders(moves, keys);
  Buffer<Assignment> assignments(moves.size());
  std::ranges::transform(moves, assignments.begin(), &RemainderMove::assignment);
  apply_assignments(remainders, assignments, visit);
}

void RankPartition::apply_assignments(std::span<TouchedState> states, std::span<const Assignment> assignments,
                                      ChangeVisitor visit) {
  // Most touched states stay as they are. These flags fit the cache better than the assignments.
  Buffer<bool> has_effect(assignments.size());
  std::ranges::transform(assignments, has_effect.begin(), [](const Assignment& assignment) {
    prefetch_ahead(&assignment);
    return (assignment.child_index | static_cast<StateId>(!can_split(assignment.size_class))) != 0;
  });
  std::size_t count = 0;
  for (std::size_t index = 0; index < states.size(); ++index) {
    prefetch_ahead(&states[index]);
    const TouchedState state = states[index];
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
  std::array<BlockMemberUpdate, kUpdateGroupSize> updates;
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
