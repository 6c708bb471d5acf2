#include "refine/jumps/jump_schedule.h"

#include "refine/jumps/probes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint32_t kMinCheckInterval = 16;
/// A forecast of the remaining rounds must hold for this fraction of the states.
constexpr std::uint64_t kSlowShare = 8;
/// A forecast from the block count alone must hold even if this many states remain in each block.
constexpr std::uint64_t kMaxRedundancy = 16;

/// In plain rounds.
std::uint64_t get_price(const RefineOptions& options) { return options.rounds_per_jump / 2; }

/// Returns the number of plain rounds that would have made the blocks of a finished `jump`, at the rate
/// before it.
std::uint64_t get_gain(const Checkpoint& checkpoint, const RoundRule& jump) {
  return count_new_blocks(checkpoint, jump.round) / count_new_blocks(checkpoint, jump.round - 1);
}

/// Returns the number of rounds since the last jump.
std::uint32_t count_plain_rounds(const Checkpoint& checkpoint) {
  const std::span<const RoundRule> jumps = get_jumps(checkpoint);
  return jumps.empty() ? checkpoint.progress.round : checkpoint.progress.round - jumps.back().round;
}

/// Collective. Whether many states are in blocks that would last `round_count` more rounds.
bool has_slow_blocks(const JumpScope& scope, std::uint64_t round_count) {
  return count_slow_states(scope, round_count) * kSlowShare >= scope.shard.shape.state_count;
}

/// Collective. Whether `round_count` more rounds seem to remain. For most inputs, the block count refutes
/// that without communication.
bool is_far_from_end(const JumpScope& scope, std::uint64_t round_count) {
  const Progress& progress = scope.context.checkpoint.progress;
  const std::uint64_t extrapolated_count =
      (scope.shard.shape.state_count - progress.block_count) * progress.round / progress.block_count;
  return extrapolated_count >= round_count &&
         (extrapolated_count >= kMaxRedundancy * round_count || has_slow_blocks(scope, round_count));
}

}  // namespace

std::span<const RoundRule> get_jumps(const Checkpoint& checkpoint) {
  const std::vector<RoundRule>& rules = checkpoint.quotient.rules;
  return {std::ranges::lower_bound(rules, checkpoint.sweep_schedule.first_index_round, {}, &RoundRule::round),
          rules.end()};
}

std::uint32_t get_check_interval(const Checkpoint& checkpoint) {
  return std::max(kMinCheckInterval, count_plain_rounds(checkpoint) / 4);
}

std::uint64_t count_new_blocks(const Checkpoint& checkpoint, std::uint32_t round) {
  return checkpoint.block_counts[round] - checkpoint.get_first_block(round);
}

bool has_failed(const RefineContext& context, const RoundRule& jump) {
  return get_gain(context.checkpoint, jump) < get_price(context.options);
}

bool is_jump_due(const JumpScope& scope) {
  const RefineContext& context = scope.context;
  const Checkpoint& checkpoint = context.checkpoint;
  const std::span<const RoundRule> jumps = get_jumps(checkpoint);
  const std::uint64_t plain_count = count_plain_rounds(checkpoint);
  std::uint64_t required_count = context.options.rounds_per_jump;
  for (const RoundRule& jump : jumps) required_count *= has_failed(context, jump) ? 2 : 1;
  if (plain_count >= required_count) return true;

  // A jump that is expected to gain k times its price waits for a k-th of the rounds.
  const std::uint64_t required_gain = get_price(context.options) * required_count / plain_count;
  if (!jumps.empty() && get_gain(checkpoint, jumps.back()) >= required_gain) return true;
  // A forecast can stay wrong, so it is believed at the first check and once more.
  return (jumps.empty() || jumps.back().round == kFirstCheckRound) && is_far_from_end(scope, required_gain);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
