#include "refine/paths/rule_schedule.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

// journal/path-hashes.md has the measurements behind these.
constexpr std::uint32_t kFirstHashRound = 4;
constexpr std::uint32_t kMinHashInterval = 3;
constexpr std::uint32_t kFailuresPerDoubling = 3;
/// Before this round, only the rounds that precede a path hash vote, and the hash follows one symbol.
constexpr std::uint32_t kFirstRankedRound = 8;
constexpr std::uint32_t kFailuresPerPause = 2;
/// Each further pause doubles these two.
constexpr std::uint32_t kFirstPauseLength = 12;
constexpr std::uint32_t kFirstMatchCount = 3;
constexpr std::uint64_t kStatesPerWideValue = 2;
/// A round is narrow if it creates so few blocks that every rank can get a list of their parents.
constexpr std::uint64_t kStatesPerNarrowBlock = 1024;
constexpr std::uint64_t kMinNarrowBlockCount = 4;
constexpr std::uint64_t kMaxNarrowBlockCount = 1 << 19;

/// Saturates far above any number of sweep rounds.
std::uint32_t double_repeatedly(std::uint32_t value, std::uint32_t count) {
  return value << std::min(count, 20U);
}

std::uint32_t count_earlier_pauses(const SweepSchedule& schedule) {
  return schedule.failed_hash_count / kFailuresPerPause - 1;
}

}  // namespace

std::uint32_t RuleSchedule::get_next_hash_round() const {
  return std::max(schedule_.next_path_hash_round, kFirstHashRound);
}

std::vector<PathLane> RuleSchedule::choose_lanes() const {
  if (is_paused())
    return history_.find_word_lanes(double_repeatedly(kFirstMatchCount, count_earlier_pauses(schedule_)));
  if (get_round() < get_next_hash_round()) return {};
  return history_.make_symbol_lanes(get_round() < kFirstRankedRound ? 1 : kMaxLaneCount);
}

std::optional<RoundRule> RuleSchedule::choose_rule() const {
  if (std::vector<PathLane> lanes = choose_lanes(); !lanes.empty())
    return RoundRule{get_round(), JumpRule::kPathHash, std::move(lanes)};
  if (get_round() == schedule_.plain_round || is_paused() || !allows_values()) return std::nullopt;
  return RoundRule{get_round(), JumpRule::kDistance, {}};
}

// Bounds the values of all closures by twice the states and the changes, plus those of one closure.
bool RuleSchedule::allows_values() const {
  return schedule_.value_count <= 2 * (state_count_ + schedule_.change_count);
}

// The new blocks of a wide closure or path hash cover most chains. As sources, they would raise the same
// states again, and hide the few blocks that have split for another reason. A round without a rule is never
// wide, so at most every second round loses its closure.
std::uint64_t RuleSchedule::get_closure_limit(std::uint64_t raised_count) const {
  const std::uint64_t wide_count = state_count_ / kStatesPerWideValue + 1;
  const bool precedes_hash = !is_paused() && get_round() + 1 == get_next_hash_round();
  if (precedes_hash || raised_count >= wide_count) return 0;
  return choose_rule() ? wide_count : UINT64_MAX;
}

bool RuleSchedule::expects_closure(const RoundOutcome& outcome) const {
  if (!allows_values() || excludes_closure(outcome)) return false;
  return !choose_lanes().empty() || (!is_paused() && get_round() + 1 < get_next_hash_round());
}

bool RuleSchedule::is_narrow(std::uint64_t new_block_count) const {
  return new_block_count <=
         std::clamp(state_count_ / kStatesPerNarrowBlock, kMinNarrowBlockCount, kMaxNarrowBlockCount);
}

std::uint64_t RuleSchedule::count_new_blocks(std::uint32_t round) const {
  return checkpoint_.get_first_block(round + 1) - checkpoint_.get_first_block(round);
}

std::uint32_t RuleSchedule::find_last_hash_round() const {
  std::uint32_t round = 0;
  for (const RoundRule& rule : checkpoint_.quotient.rules) {
    if (rule.rule == JumpRule::kPathHash && rule.round < get_round()) round = rule.round;
  }
  return round;
}

bool RuleSchedule::needs_parent_sources() const {
  return schedule_.failed_hash_count != 0 && find_last_hash_round() + 1 == get_round() &&
         is_narrow(count_new_blocks(get_round() - 1));
}

bool RuleSchedule::needs_votes() const {
  if (!choose_lanes().empty()) return false;
  const std::uint32_t voting_round_count = get_round() < kFirstRankedRound ? 1 : 2;
  return is_paused() || get_round() + voting_round_count >= get_next_hash_round();
}

void RuleSchedule::finish_round(const RoundOutcome& outcome, const SymbolVotes& votes) {
  if (excludes_closure(outcome)) schedule_.plain_round = get_round() + 1;
  schedule_.change_count += outcome.change_count;
  schedule_.value_count += outcome.raised_count;
  if (!choose_lanes().empty()) {
    finish_path_hash(outcome.new_block_count);
  } else if (needs_votes()) {
    // No single word explains a round without a majority.
    if (!history_.add_votes(votes) && is_paused()) end_pause();
  }
  checkpoint_.vote_history = history_.encode_history();
}

void RuleSchedule::finish_path_hash(std::uint64_t new_block_count) {
  const std::uint32_t round = get_round();

  const std::uint64_t expected_count = std::max(count_new_blocks(round - 1), count_new_blocks(round - 2));
  // The rounds before the first hash are too wide to compare with.
  const bool has_failed = round != kFirstHashRound && new_block_count <= expected_count + expected_count / 4;
  // A failure counts toward a pause only after parent sources have had their turn.
  if (is_narrow(new_block_count) && !is_narrow(count_new_blocks(find_last_hash_round())))
    schedule_.failed_hash_count = 0;
  schedule_.failed_hash_count = has_failed ? schedule_.failed_hash_count + 1 : 0;
  history_.clear_winners();
  // A closure hides the symbols that it passes from the votes.
  const bool starts_pause = has_failed && schedule_.failed_hash_count % kFailuresPerPause == 0;
  end_pause();
  if (!starts_pause) return;
  const std::uint32_t length = double_repeatedly(kFirstPauseLength, count_earlier_pauses(schedule_));
  schedule_.closure_pause_end += length;
  schedule_.next_path_hash_round += length;
}

void RuleSchedule::end_pause() {
  schedule_.closure_pause_end = get_round() + 1;
  schedule_.next_path_hash_round =
      get_round() + double_repeatedly(kMinHashInterval, schedule_.failed_hash_count / kFailuresPerDoubling);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
