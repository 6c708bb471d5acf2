#include "refine/jumps/jump_schedule.h"

#include "refine/jumps/probes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint32_t kMinCheckInterval = 16;
/// A forecast of the remaining rounds must hold for this fraction of count_surplus_states.
constexpr std::uint64_t kSlowShare = 8;
/// A forecast from the block count alone must hold even if this many states remain in each block.
constexpr std::uint64_t kMaxRedundancy = 16;
/// A kind is overdue after this many times RefineOptions::rounds_per_jump,
constexpr std::uint64_t kFirstOverdueFactor = 4;
/// and after this many times the round of its last jump.
constexpr std::uint64_t kOverdueGrowthFactor = 8;
/// Distances come first, because they cut a chain into the blocks whose symbols a kBlockHash selects.
constexpr std::array kOverdueOrder{JumpKind::kDistance, JumpKind::kBlockHash, JumpKind::kSymbolHash};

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

/// Returns the number of states less that of the blocks before `round`.
std::uint64_t count_surplus_states(const RefineContext& context, std::uint32_t round) {
  return context.shard.shape.state_count - context.checkpoint.get_first_block(round);
}

/// Returns the number of rounds from `end_round` on that would give each state its own block, at the mean
/// rate from `first_round` to there.
std::uint64_t extrapolate_rounds(const RefineContext& context, std::uint32_t first_round,
                                 std::uint32_t end_round) {
  const std::uint64_t surplus_count = count_surplus_states(context, end_round);
  return surplus_count * (end_round - first_round) /
         (count_surplus_states(context, first_round) - surplus_count + 1);
}

/// Collective. Whether `round_count` more rounds seem to remain. For most inputs, the block count refutes
/// that without communication.
bool is_far_from_end(const JumpScope& scope, std::uint64_t round_count) {
  const RefineContext& context = scope.context;
  const std::uint32_t round = context.checkpoint.progress.round;
  if (extrapolate_rounds(context, 0, round) >= kMaxRedundancy * round_count) return true;
  // The first sweep rounds make the blocks of thousands of plain rounds, and none of the chains that remain.
  const std::uint32_t first_round = context.checkpoint.sweep_schedule.first_index_round / 2;
  return extrapolate_rounds(context, first_round, round) >= round_count &&
         count_slow_states(scope, round_count) * kSlowShare >= count_surplus_states(context, round);
}

/// Returns null if there is none.
const RoundRule* find_last_jump(const Checkpoint& checkpoint, JumpKind kind) {
  const RoundRule* last_jump = nullptr;
  for (const RoundRule& jump : get_jumps(checkpoint)) {
    if (get_kind(jump) == kind) last_jump = &jump;
  }
  return last_jump;
}

/// Returns the round from which on `kind` is overdue.
std::uint64_t get_overdue_round(const RefineContext& context, JumpKind kind) {
  const RoundRule* jump = find_last_jump(context.checkpoint, kind);
  const std::uint64_t round = std::max(kFirstOverdueFactor * context.options.rounds_per_jump,
                                       jump == nullptr ? 0 : kOverdueGrowthFactor * jump->round);
  if (round > context.checkpoint.progress.round) return round;
  // It waits once more if the rounds are on course to end within that time.
  return extrapolate_rounds(context, narrow_cast(round / 2), narrow_cast(round)) < round ? 2 * round : round;
}

}  // namespace

JumpKind get_kind(const RoundRule& jump) {
  if (jump.rule == JumpRule::kDistance) return JumpKind::kDistance;
  return jump.lanes[0].symbol == kAddendSymbol ? JumpKind::kBlockHash : JumpKind::kSymbolHash;
}

std::span<const RoundRule> get_jumps(const Checkpoint& checkpoint) {
  const std::vector<RoundRule>& rules = checkpoint.quotient.rules;
  return {std::ranges::lower_bound(rules, checkpoint.sweep_schedule.first_index_round, {}, &RoundRule::round),
          rules.end()};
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

void demote_failed_kinds(const RefineContext& context, std::span<JumpKind> kinds) {
  std::ranges::stable_sort(kinds, {}, [&](JumpKind kind) {
    const RoundRule* jump = find_last_jump(context.checkpoint, kind);
    return jump != nullptr && has_failed(context, *jump) ? jump->round : 0;
  });
}

std::vector<JumpKind> list_overdue_kinds(const RefineContext& context) {
  std::vector<JumpKind> kinds;
  for (const JumpKind kind : kOverdueOrder) {
    if (get_overdue_round(context, kind) <= context.checkpoint.progress.round) kinds.push_back(kind);
  }
  return kinds;
}

std::uint64_t plan_next_check(const RefineContext& context, bool is_due, bool has_jumped) {
  const std::uint64_t round = context.checkpoint.progress.round;
  std::uint64_t next_round =
      is_due && !has_jumped ? 2 * round : round + count_plain_rounds(context.checkpoint) / 4;
  for (const JumpKind kind : kOverdueOrder) {
    // Without a jump, a kind that is overdue already cannot run at all.
    const std::uint64_t overdue_round = get_overdue_round(context, kind);
    if (has_jumped || overdue_round > round) next_round = std::min(next_round, overdue_round);
  }
  return std::max(next_round, round + kMinCheckInterval);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
