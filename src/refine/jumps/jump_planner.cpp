#include "refine/jumps/jump_planner.h"

#include "refine/index/forward_edges.h"
#include "refine/jumps/jump_values.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

/// Jumps are considered in this round and in each round that is twice an earlier one.
constexpr std::uint32_t kFirstCheckRound = 32;
/// A jump takes about 200 exchanges and several passes over its states. It must promise to save this many
/// rounds.
constexpr std::uint64_t kMinSavedRoundCount = 1024;
/// A jump whose longest path is shorter is dropped, which saves storing and verifying its certificate.
constexpr std::uint32_t kMinPathLength = 32;
/// The distance rule passes over all distinct targets, so it waits this many rounds per target of a row.
constexpr std::uint64_t kRoundsPerTarget = 8;
/// Rows with this many distinct targets are dense: a failed distance jump costs a large part of the job.
constexpr std::uint64_t kMinDenseTargetCount = 16;
/// With this many equally near targets per state, the distance rule cannot guess the best one.
constexpr std::uint64_t kMinAmbiguousTargetCount = 4;
/// The changes of at most this many rounds decide the witness symbols.
constexpr std::uint32_t kMaxWitnessWindow = 256;
/// A rule that failed in round r is not tried again before round r times this.
constexpr std::uint64_t kBackOffFactor = 32;
constexpr StateId kMinActiveBlockSize = 32;
/// Every rank gets the list of active blocks.
constexpr std::size_t kMaxActiveBlockCount = std::size_t{1} << 16;

struct ActiveBlock {
  BlockId block;
  StateId size;
};

struct Activity {
  Buffer<ActiveBlock> blocks;  ///< Ascending.
  std::uint64_t member_count = 0;
};

/// Keeps the largest blocks of all ranks, by powers of two, as far as they fit the list.
void limit_block_count(Communicator& communicator, Buffer<ActiveBlock>& blocks) {
  for (std::uint64_t min_size = kMinActiveBlockSize;
       all_reduce_value(communicator, blocks.size()) > kMaxActiveBlockCount;) {
    min_size *= 2;
    const auto is_small = [&](const ActiveBlock& active) { return active.size < min_size; };
    blocks.resize(std::remove_if(blocks.begin(), blocks.end(), is_small) - blocks.begin());
  }
}

/// Returns, for each local state that went from an older block to one from `first_recent_block` on, the older
/// one.
Buffer<BlockId> list_departures(const JumpRound& state, BlockId first_recent_block) {
  Buffer<BlockId> parents;
  for (const Member& member : state.partition.get_members()) {
    if (member.block >= first_recent_block && member.parent_block < first_recent_block)
      parents.push_back(member.parent_block);
  }
  return parents;
}

/// Finds the blocks of at least `min_size` members among the `parents` of all ranks.
Activity find_active_blocks(const Shard& shard, const JumpRound& state, Buffer<BlockId> parents,
                            StateId min_size) {
  sort_distinct_keys(parents);
  Outbox<BlockId> outbox(shard.rank_count);
  for (const BlockId block : parents)
    outbox[state.partition.get_layout().locate_block(block).rank].push_back(block);
  parents = concatenate_messages(exchange_records(shard.communicator, outbox).messages);
  sort_distinct_keys(parents);

  Buffer<ActiveBlock> owned;
  for (const BlockId block : parents) {
    if (const StateId size = state.partition.get_block_table().get_size(block); size >= min_size)
      owned.push_back({block, size});
  }
  limit_block_count(shard.communicator, owned);
  Activity activity{all_gather_records<ActiveBlock>(shard.communicator, owned)};
  std::ranges::sort(activity.blocks, {}, &ActiveBlock::block);
  for (const ActiveBlock& active : activity.blocks) activity.member_count += active.size;
  return activity;
}

Buffer<std::uint32_t> index_active_members(const Partition& partition, std::span<const ActiveBlock> blocks) {
  Buffer<std::uint32_t> indexes(partition.size(), JumpScope::kInactive);
  for (LocalIndex index{}; index < partition.size(); ++index) {
    if (!can_split(partition[index].size_class)) continue;
    const auto active = std::ranges::lower_bound(blocks, partition[index].block, {}, &ActiveBlock::block);
    if (active != blocks.end() && active->block == partition[index].block)
      indexes[index] = active - blocks.begin();
  }
  return indexes;
}

/// Returns the mean number of distinct targets of the active rows in a sample of the chunks.
std::uint64_t estimate_target_count(const RefineContext& context, const JumpScope& scope) {
  constexpr std::uint32_t kSampledChunkCount = 32;
  constexpr std::uint32_t kSampledRowSpacing = 8;
  const Shard& shard = context.shard;
  const std::uint32_t stride = shard.placement.get_chunk_count() / kSampledChunkCount + 1;
  std::vector<Chunk> sample = shard.chunks;
  std::erase_if(sample,
                [&](const Chunk& chunk) { return (chunk.first_state >> shard.chunk_bits) % stride != 0; });
  std::uint64_t row_count = 0;
  std::uint64_t target_count = 0;
  Buffer<StateId> targets;
  for_each_row(
      context, sample,
      [&](LocalIndex index) {
        return mix_bits(shard.get_state(index)) % kSampledRowSpacing == 0 && scope.is_active(index);
      },
      [&](LocalIndex, std::span<const StateId> row) {
        targets.clear();
        append_distinct_targets(row, targets);
        target_count += targets.size();
        ++row_count;
      });
  row_count = all_reduce_value(shard.communicator, row_count);
  return all_reduce_value(shard.communicator, target_count) / std::max<std::uint64_t>(row_count, 1);
}

bool has_finite_value(const JumpRecord& record) {
  return record.is_active() && record.length != kInfiniteLength;
}

/// Returns the length of the longest path, and applies the jump if that is at least `min_length`.
std::uint32_t attempt_jump(const RefineContext& context, const JumpRound& state, const JumpScope& scope,
                           JumpRule rule, std::uint32_t min_length) {
  const JumpValues values = rule == JumpRule::kDistance ? compute_distances(context, scope)
                                                        : compute_witness_paths(context, scope, min_length);
  std::uint32_t max_length = 0;
  for (const JumpRecord& record : values.records) {
    if (has_finite_value(record)) max_length = std::max(max_length, record.length);
  }
  max_length = all_reduce_value(context.shard.communicator, max_length, std::ranges::max);
  if (max_length < min_length) return max_length;

  for (LocalIndex index{}; index < values.records.size(); ++index) {
    const JumpRecord& record = values.records[index];
    if (has_finite_value(record))
      state.fingerprints.add_value(state.partition.get_position(scope.partition[index].state),
                                   pack_pair(record.length, record.tag));
  }
  Checkpoint& checkpoint = context.checkpoint;
  checkpoint.jump_schedule.last_jump_round = checkpoint.progress.round;
  checkpoint.quotient.jumps.push_back(
      {checkpoint.progress.round, rule, values.cutoff,
       write_column<JumpRecord>(context.shard, values.records, Retention::kScratch)});
  return max_length;
}

std::uint32_t clamp_round(std::uint64_t round) {
  return static_cast<std::uint32_t>(
      std::min<std::uint64_t>(round, std::numeric_limits<std::uint32_t>::max()));
}

/// Whether to try the distance rule now. If not, sets the round in which to reconsider it.
bool accept_distance_rule(const RefineContext& context, const JumpScope& scope,
                          std::uint32_t& earliest_round) {
  const std::uint32_t round = context.checkpoint.progress.round;
  const std::uint64_t target_count = estimate_target_count(context, scope);
  if (round < kRoundsPerTarget * target_count) {
    earliest_round = clamp_round(kRoundsPerTarget * target_count);
  } else if (target_count >= kMinDenseTargetCount &&
             count_newest_targets(context.shard, scope) >= kMinAmbiguousTargetCount) {
    earliest_round = clamp_round(round * kBackOffFactor);
  }
  return round >= earliest_round;
}

void jump_if_profitable(const RefineContext& context, const JumpRound& state, RoundLog& log, bool is_forced) {
  const Checkpoint& checkpoint = context.checkpoint;
  JumpSchedule& schedule = context.checkpoint.jump_schedule;
  const std::uint32_t round = checkpoint.progress.round;
  const std::uint32_t window = std::max((round - schedule.last_jump_round) / 2, 1U);
  const BlockId first_recent_block = BlockId(checkpoint.get_first_block(round - window));
  Buffer<BlockId> parents = list_departures(state, first_recent_block);
  const std::uint64_t departed_count = all_reduce_value(context.shard.communicator, parents.size());
  const auto lasts_long_enough = [&](std::uint64_t member_count) {
    return is_forced || member_count * window >= kMinSavedRoundCount * departed_count;
  };
  // A bound that needs no communication: every block has a member, and an active one has many.
  const std::uint64_t surplus_count = context.shard.shape.state_count - state.partition.get_next_block();
  if (!lasts_long_enough(surplus_count * kMinActiveBlockSize / (kMinActiveBlockSize - 1))) return;
  const Activity activity =
      find_active_blocks(context.shard, state, std::move(parents), is_forced ? 2 : kMinActiveBlockSize);
  if (activity.blocks.empty() || !lasts_long_enough(activity.member_count)) return;

  const Partition partition = state.partition.copy_partition();
  const JumpScope scope{partition,
                        {context.shard, state.indexes, state.subscriptions},
                        first_recent_block,
                        BlockId(checkpoint.get_first_block(round - std::min(window, kMaxWitnessWindow))),
                        BlockId(checkpoint.get_first_block(round - 1)),
                        activity.blocks.size(),
                        index_active_members(partition, activity.blocks)};
  if (is_forced) {
    attempt_jump(context, state, scope,
                 static_cast<JumpRule>(mix_bits(pack_pair(round, state.partition.get_next_block())) % 2), 1);
    return;
  }
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kWitness}) {
    std::uint32_t& earliest_round = schedule.earliest_rounds[static_cast<std::size_t>(rule)];
    if (round < earliest_round) continue;
    if (rule == JumpRule::kDistance && !accept_distance_rule(context, scope, earliest_round)) continue;
    log.flush_rounds();  // A jump takes long enough for the commits to fall behind.
    const std::uint32_t length = attempt_jump(context, state, scope, rule, kMinPathLength);
    if (length < kMinSavedRoundCount / 2) earliest_round = clamp_round(round * kBackOffFactor);
    if (length >= kMinPathLength) return;
  }
}

}  // namespace

bool is_jump_due(const RefineContext& context) {
  const JumpMode mode = context.options.jump_mode;
  return mode != JumpMode::kOff &&
         context.checkpoint.progress.round >= std::max(context.checkpoint.jump_schedule.next_check_round,
                                                       mode == JumpMode::kForced ? 1 : kFirstCheckRound);
}

void consider_jump(const RefineContext& context, const JumpRound& state, RoundLog& log) {
  JumpSchedule& schedule = context.checkpoint.jump_schedule;
  const std::uint32_t round = context.checkpoint.progress.round;
  const bool is_forced = context.options.jump_mode == JumpMode::kForced;
  if (round >= std::ranges::min(schedule.earliest_rounds)) jump_if_profitable(context, state, log, is_forced);
  // Only now: the checkpoint that precedes a jump must still have this round as its next check.
  schedule.next_check_round = clamp_round(std::uint64_t{round} + (is_forced ? 1 + round / 4 : round));
}

}  // namespace dfamin
