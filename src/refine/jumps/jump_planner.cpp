#include "refine/jumps/jump_planner.h"

#include "refine/jumps/distances.h"
#include "refine/jumps/path_hashes.h"
#include "refine/jumps/probes.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

/// The rounds before the first check, and between two checks. A jump costs about as much as twice this many.
constexpr std::uint32_t kCheckInterval = 16;
/// Hash rounds have done the work of the first interval, and two plain rounds supply the terminals.
constexpr std::uint32_t kFirstCheckAfterHashing = 3;
/// Before this round, and for this many rounds after a jump, a jump needs the evidence of is_far_from_end.
constexpr std::uint32_t kUnconditionalRound = 96;
constexpr std::uint32_t kUnconditionalDelay = 32;
constexpr std::uint64_t kSlowShare = 8;
constexpr std::uint64_t kSlowRoundCount = 128;
/// A distance jump is skipped if it would lose this fraction of the next round's blocks.
constexpr std::uint64_t kLostShare = 3;
/// The path hash is tried first if the last round created at most this many blocks, of this mean size. Its
/// probe ignores smaller blocks.
constexpr std::uint64_t kMaxPeriodicBlockCount = 16;
constexpr StateId kLargeBlockSize = 32;
constexpr std::uint32_t kProbedPathLength = 10;
/// The in-degree of a hub.
constexpr std::uint32_t kHubInDegree = 1U << 18;
constexpr std::uint32_t kForcedHubInDegree = 32;
/// A jump has failed if it creates fewer than this many times the blocks of the round before it.
constexpr std::uint64_t kMinGain = 8;
/// A rule that fails in round r waits until round r times the first factor, or the second if two of its jumps
/// have failed.
constexpr std::uint64_t kBackOff = 2;
constexpr std::uint64_t kLongBackOff = 8;

std::uint32_t clamp_round(std::uint64_t round) {
  return static_cast<std::uint32_t>(
      std::min<std::uint64_t>(round, std::numeric_limits<std::uint32_t>::max()));
}

std::uint64_t count_new_blocks(const Checkpoint& checkpoint, std::uint32_t round) {
  return checkpoint.block_counts[round] - checkpoint.get_first_block(round);
}

/// Returns the rounds of the jumps of `rule` that have failed, in ascending order.
std::vector<std::uint32_t> list_failed_jumps(const Checkpoint& checkpoint, JumpRule rule) {
  std::vector<std::uint32_t> rounds;
  for (const JumpCertificate& jump : checkpoint.quotient.jumps) {
    if (jump.rule == rule &&
        count_new_blocks(checkpoint, jump.round) < kMinGain * count_new_blocks(checkpoint, jump.round - 1))
      rounds.push_back(jump.round);
  }
  return rounds;
}

/// Returns the first round in which the jumps so far allow `rule`.
std::uint64_t get_earliest_round(const Checkpoint& checkpoint, JumpRule rule) {
  const std::uint64_t earliest_round =
      checkpoint.jump_schedule.earliest_rounds[static_cast<std::size_t>(rule)];
  const std::vector<std::uint32_t> failures = list_failed_jumps(checkpoint, rule);
  if (failures.empty()) return earliest_round;
  return std::max(earliest_round, failures.back() * (failures.size() == 1 ? kBackOff : kLongBackOff));
}

std::uint64_t get_unconditional_round(const Checkpoint& checkpoint) {
  const std::vector<JumpCertificate>& jumps = checkpoint.quotient.jumps;
  return jumps.empty() ? kUnconditionalRound : std::uint64_t{jumps.back().round} + kUnconditionalDelay;
}

/// Collective. Whether many states are in blocks that the last round shrank slowly, or all are in few large
/// blocks whose number it raised slowly.
bool is_far_from_end(const JumpScope& scope) {
  const Checkpoint& checkpoint = scope.context.checkpoint;
  const std::uint64_t state_count = scope.shard.shape.state_count;
  const std::uint64_t block_count = checkpoint.progress.block_count;
  return (block_count * kSlowRoundCount <= state_count &&
          count_new_blocks(checkpoint, checkpoint.progress.round - 1) * kSlowShare <= block_count) ||
         count_slow_states(scope, kSlowRoundCount) * kSlowShare >= state_count;
}

/// Collective. Returns the rules in the order in which to try them. Distances tell chains apart. They do
/// little for a periodic structure, which shows in few, large new blocks, or in distance jumps that do not
/// finish.
std::array<JumpRule, 2> order_rules(const JumpScope& scope) {
  const Checkpoint& checkpoint = scope.context.checkpoint;
  const std::vector<JumpCertificate>& jumps = checkpoint.quotient.jumps;
  const std::uint64_t block_count = count_new_blocks(checkpoint, checkpoint.progress.round - 1);
  const auto count_members = [&] {
    const auto is_newest = [&](const Member& member) { return scope.is_newest(member.block); };
    return all_reduce_value<std::uint64_t>(scope.shard.communicator,
                                           std::ranges::count_if(scope.partition, is_newest));
  };
  const bool has_two_distance_jumps =
      jumps.size() >= 2 &&
      std::ranges::count(std::span(jumps).last(2), JumpRule::kDistance, &JumpCertificate::rule) == 2;
  if (has_two_distance_jumps ||
      (block_count <= kMaxPeriodicBlockCount && count_members() >= kLargeBlockSize * block_count))
    return {JumpRule::kPathHash, JumpRule::kDistance};
  return {JumpRule::kDistance, JumpRule::kPathHash};
}

}  // namespace

std::uint32_t JumpPlanner::get_next_check_round() const {
  const Checkpoint& checkpoint = context_.checkpoint;
  const std::uint32_t first_round =
      checkpoint.quotient.traces.pass_count == 0 ? kCheckInterval : kFirstCheckAfterHashing;
  if (context_.options.jump_mode == JumpMode::kOff) return std::numeric_limits<std::uint32_t>::max();
  return std::max(checkpoint.jump_schedule.next_check_round, is_forced() ? 1 : first_round);
}

void JumpPlanner::consider_jump(const JumpRound& round, RoundLog& log) {
  Checkpoint& checkpoint = context_.checkpoint;
  const std::uint32_t number = checkpoint.progress.round;
  const JumpScope scope{context_,
                        context_.shard,
                        round.partition.copy_partition(),
                        BlockId(checkpoint.get_first_block(number - 1)),
                        round.partition.get_layout(),
                        round.partition.get_block_table().get_sizes(),
                        round.indexes,
                        round.subscriptions};
  // A copy, because the checkpoint that precedes a jump must repeat this check.
  JumpSchedule schedule = checkpoint.jump_schedule;
  std::uint64_t next_round = number + (is_forced() ? 1 + number / 4 : kCheckInterval);
  if (is_forced()) {
    attempt_jump(scope, static_cast<JumpRule>(mix_bits(pack_pair(number, scope.first_newest_block)) % 2),
                 round, log);
  } else if (number >= get_unconditional_round(checkpoint) || is_far_from_end(scope)) {
    std::uint64_t retry_round = std::numeric_limits<std::uint64_t>::max();
    for (const JumpRule rule : order_rules(scope)) {
      std::uint64_t earliest_round = get_earliest_round(checkpoint, rule);
      if (number >= earliest_round && attempt_jump(scope, rule, round, log)) {
        retry_round = next_round;
        break;
      }
      if (number >= earliest_round) earliest_round = number * kBackOff;
      schedule.earliest_rounds[static_cast<std::size_t>(rule)] = clamp_round(earliest_round);
      retry_round = std::min(retry_round, earliest_round);
    }
    next_round = std::max(next_round, retry_round);
  }
  schedule.next_check_round = clamp_round(next_round);
  checkpoint.jump_schedule = schedule;
}

/// Collective. A rule such as `A.*B` copies the whole automaton, and the copy lies deeper. Its sources would
/// outrank those of the original wherever the two still share blocks. So each hub, such as the root of a
/// copy, restarts the depths, unless a jump has failed that way: a chain may also run through hubs.
StateDepths& JumpPlanner::get_depths(const JumpScope& scope) {
  const std::uint32_t hub_in_degree = is_forced() ? kForcedHubInDegree : kHubInDegree;
  const bool uses_hubs = list_failed_jumps(context_.checkpoint, JumpRule::kDistance).empty();
  if (depths_ && depths_use_hubs_ == uses_hubs) return *depths_;
  depths_use_hubs_ = uses_hubs;
  Buffer<LocalIndex> roots;
  for (LocalIndex index{}; index < scope.partition.size(); ++index) {
    const Member& member = scope.partition[index];
    const bool is_hub = member.block != kNoBlock && scope.subscriptions.get_in_degree(index) >= hub_in_degree;
    if (member.state == scope.shard.shape.start_state || (uses_hubs && is_hub)) roots.push_back(index);
  }
  return depths_.emplace(context_, scope.indexes, std::move(roots));
}

/// Returns false if the probe of `rule` fails.
bool JumpPlanner::attempt_jump(const JumpScope& scope, JumpRule rule, const JumpRound& round, RoundLog& log) {
  Checkpoint& checkpoint = context_.checkpoint;
  JumpCertificate jump{.round = checkpoint.progress.round, .rule = rule};
  Buffer<JumpRecord> records;
  if (rule == JumpRule::kDistance) {
    if (count_lost_blocks(scope) * kLostShare >= count_new_blocks(checkpoint, jump.round - 1) && !is_forced())
      return false;
    log.flush_rounds();  // A crash must repeat the jump alone.
    records = compute_distances(scope, get_depths(scope));
  } else {
    const Buffer<StateId> block_sizes = scope.look_up_blocks<StateId>(scope.block_sizes, 1);
    const std::optional<std::uint32_t> symbol =
        is_forced() ? find_path_symbol(scope, block_sizes, 2, 1)
                    : find_path_symbol(scope, block_sizes, kLargeBlockSize, kProbedPathLength);
    if (!symbol) return false;
    jump.symbol = *symbol;
    log.flush_rounds();
    records = compute_path_hashes(scope, block_sizes, jump.symbol);
  }

  for (LocalIndex index{}; index < records.size(); ++index) {
    const JumpRecord& record = records[index];
    if (record.is_active() && record.value != 0)
      round.fingerprints.add_value(round.partition.get_position(scope.partition[index].state), record.value);
  }
  jump.records = write_column<JumpRecord>(context_.shard, records, Retention::kScratch);
  checkpoint.quotient.jumps.push_back(std::move(jump));
  return true;
}

}  // namespace dfamin
