#include "refine/rounds/round_batch.h"

#include "refine/rounds/batch_keys.h"
#include "refine/rounds/batch_numbers.h"
#include "refine/rounds/key_routes.h"
#include "refine/rounds/mixed_exchange.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The last counter has the flags of the piggyback, then the three below, and then the cost of the changes
/// that have started the step.
enum StepCounter { kTouchedCount, kHeavyCount, kPropagationCost, kFlagsAndPreviousCost };
constexpr std::uint32_t kWithheldFlag = 1U << Piggyback::kFlagBits;
constexpr std::uint32_t kConflictFlag = kWithheldFlag << 1;  ///< Of the previous step.
constexpr std::uint32_t kSplitFlag = kWithheldFlag << 2;     ///< The previous round had new blocks.
constexpr unsigned kPreviousCostShift = Piggyback::kFlagBits + 3;
static_assert(std::countl_zero(kMaxPropagationCost) >= int{kPreviousCostShift});

/// The messages of one step, by rank.
struct StepMessages {
  explicit StepMessages(Rank rank_count)
      : keys{Outbox<Key>(rank_count), Outbox<Key>(rank_count)}, changes(rank_count), hot_values(rank_count) {}

  StepKeys keys;
  Outbox<BatchChange> changes;
  Outbox<HotValue> hot_values;
};

bool is_withholding(const Summary& summary) { return (summary[kFlagsAndPreviousCost] & kWithheldFlag) != 0; }
bool has_conflict(const Summary& summary) { return (summary[kFlagsAndPreviousCost] & kConflictFlag) != 0; }
bool has_split(const Summary& summary) { return (summary[kFlagsAndPreviousCost] & kSplitFlag) != 0; }

template <typename Record>
void append_messages(Outbox<Record>& messages, const Outbox<Record>& later_messages) {
  for (Rank rank = 0; rank < messages.size(); ++rank) messages[rank].append(later_messages[rank]);
}

/// The exchanges of one batch.
class RoundBatch {
 public:
  RoundBatch(const RoundScope& scope, const BatchTask& task)
      : scope_(scope),
        shard_(scope.shard),
        task_(task),
        sent_keys_(scope),
        budget_(shard_.shape.state_count),
        owner_(scope),
        replies_(shard_.rank_count),
        candidates_(task.elects_pivots ? task.hot_states.list_candidates()
                                       : Outbox<PivotCandidate>(shard_.rank_count)),
        elected_pivots_(shard_.rank_count) {}

  /// Collective. Adds the exact changes to the fingerprints.
  void start_batch(PendingMessages pending) {
    Buffer<BatchChange> changes =
        make_exact_changes(scope_.partition, task_.hot_states, std::exchange(pending.changes, {}));
    previous_cost_ = sum_propagation_costs(changes);
    task_.hot_states.start_step();
    task_.propagator.send_batch_changes(
        make_sent_changes(task_.hot_states, std::move(changes)), std::move(pending.member_counts),
        [this](std::span<const BatchChange> received) { add_changes(received); });
  }

  /// Collective. Returns whether another step follows, whose fingerprints are then complete.
  bool run_step(const RoundKeys& keys) {
    StepValues values(scope_.options, scope_.progress.round + step_count_);
    StepChanges step{.counts = {.touched_count = keys.touched_count}};
    if (evaluate_share(step.counts) != StepVerdict::kDiscard)
      step = make_step_changes(scope_, task_.hot_states, values, keys);
    values.add_vetoes(step.hot_values);
    values.remove_vetoed_changes(step.changes);

    // The step may turn out too wide, so a rank far above its share withholds its messages at first.
    std::optional<StepMessages> early_messages =
        make_messages(keys, step, evaluate_share(step.counts), get_early_record_limit());
    const bool has_withheld = !early_messages;
    StepMessages messages = std::move(early_messages).value_or(StepMessages(shard_.rank_count));
    const std::vector<Summary> summaries = exchange_messages(step.counts, has_withheld, messages);
    if (std::ranges::any_of(summaries, has_conflict) || std::ranges::none_of(summaries, has_split))
      return false;

    StepCounts counts = read_counts(summaries);
    if (evaluate_step(counts) == StepVerdict::kDiscard) return false;
    if (std::ranges::any_of(summaries, is_withholding)) {
      add_late_messages(
          *make_messages(keys, step, has_withheld ? evaluate_step(counts) : StepVerdict::kDiscard, kNoLimit),
          messages);
    }
    // Unless the counts allow another step, some ranks may have omitted their hot values.
    if (evaluate_step(counts) == StepVerdict::kContinue)
      counts.propagation_cost += values.add_vetoes(concatenate_messages(std::move(messages.hot_values)));
    const bool continues = evaluate_step(counts) == StepVerdict::kContinue && counts.touched_count != 0;
    has_conflict_ = owner_.split_blocks(std::move(messages.keys), values);
    record_step(counts, summaries);
    // The next exchange may be the last.
    sends_replies_ = !continues || values.has_vetoes();
    if (!continues) return false;

    values.remove_vetoed_changes(step.changes);
    previous_cost_ = sum_propagation_costs(std::exchange(step.changes, {}));
    Buffer<BatchChange> changes = concatenate_messages(std::move(messages.changes));
    values.remove_vetoed_changes(changes);
    task_.hot_states.start_step();
    add_changes(changes);
    return true;
  }

  /// Collective. Applies the numbers of all steps.
  BatchResult finish_batch() {
    sent_keys_.restore_blocks();
    if (step_count_ == 0) return {};
    if (replied_step_count_ < step_count_) {
      StepMessages no_messages(shard_.rank_count);
      sends_replies_ = true;
      exchange_messages({}, /*has_withheld=*/false, no_messages);
    }
    const BatchNumbers numbers(scope_.get_next_block(), step_count_, replies_.numberings);
    for (Rank owner = 0; owner < shard_.rank_count; ++owner)
      numbers.resolve_assignments(owner, replies_.assignments[owner]);
    auto& [totals, pending] = result_.last_round;
    pending = sent_keys_.apply_assignments(replies_.assignments, numbers.resolve_moves(replies_.moves));
    pending.member_counts.push_back(
        owner_.announce_blocks([&](BlockId block) { return numbers.resolve_block(shard_.rank, block); }));
    result_.new_block_counts = numbers.get_new_block_counts();
    result_.totals = budget_.get_totals();
    totals.new_block_count = result_.new_block_counts.back();
    for (const Buffer<StepNumbering>& numberings : replies_.numberings) {
      if (numberings.empty() || numberings.back().step + 1 != step_count_) continue;
      totals.renumbered_size += numberings.back().renumbered_size;
      totals.split_block_count += numberings.back().split_block_count;
    }
    return std::move(result_);
  }

 private:
  static constexpr std::int64_t kNoLimit = std::numeric_limits<std::int64_t>::max();

  /// Four times this rank's share of the widest step, unless that takes less time than an exchange.
  std::int64_t get_early_record_limit() const {
    constexpr LocalCount kMinRecordCount = 1U << 14;
    return std::min(std::max(shard_.local_state_count / 8, kMinRecordCount),
                    scope_.options.batch_record_count);
  }

  StepVerdict get_mildest_verdict() const {
    return step_count_ + 1 == task_.max_round_count ? StepVerdict::kFinish : StepVerdict::kContinue;
  }
  StepVerdict evaluate_share(const StepCounts& counts) const {
    return std::max(budget_.evaluate_share(counts), get_mildest_verdict());
  }
  StepVerdict evaluate_step(const StepCounts& counts) const {
    return std::max(budget_.evaluate_step(counts), get_mildest_verdict());
  }

  void add_changes(std::span<const BatchChange> changes) const {
    task_.fingerprints.add_changes(changes);
    task_.hot_states.add_changes(changes);
  }

  /// Returns what `verdict` requires. Returns nothing, and has no effect, if that exceeds `record_limit` or
  /// would overload an owner.
  std::optional<StepMessages> make_messages(const RoundKeys& keys, const StepChanges& step,
                                            StepVerdict verdict, std::int64_t record_limit) {
    StepMessages messages(shard_.rank_count);
    if (verdict == StepVerdict::kDiscard) return messages;
    if (record_limit != kNoLimit && (keys.touched_count > record_limit ||
                                     count_heavy_keys(keys, scope_.partition.get_layout(),
                                                      shard_.rank_count) > scope_.options.spread_key_count))
      return std::nullopt;
    if (verdict == StepVerdict::kContinue) {
      record_limit -= std::ssize(step.hot_values) * shard_.rank_count;
      if (record_limit < 0 ||
          !distribute_changes<BatchChange>(shard_, task_.propagator.index_edges(),
                                           make_sent_changes(task_.hot_states, step.changes), record_limit,
                                           messages.changes)
               .empty())
        return std::nullopt;
      std::ranges::fill(messages.hot_values, step.hot_values);
    }
    messages.keys = sent_keys_.route_keys(keys);
    return messages;
  }

  /// Collective. The exchange also carries the traffic of the log, of the election and of the owners.
  std::vector<Summary> exchange_messages(const StepCounts& counts, bool has_withheld,
                                         StepMessages& messages) {
    Piggyback piggyback = scope_.log.prepare_piggyback();
    const Summary summary{counts.touched_count, counts.heavy_count, saturate_cost(counts.propagation_cost),
                          saturate_cost(previous_cost_) << kPreviousCostShift |
                              (step_count_ == 0 || owner_.has_split() ? kSplitFlag : 0) |
                              (has_conflict_ ? kConflictFlag : 0) | (has_withheld ? kWithheldFlag : 0) |
                              piggyback.flags};
    BatchReplies replies = sends_replies_ ? owner_.take_replies() : BatchReplies(shard_.rank_count);
    std::vector<Summary> summaries =
        exchange_mixed_records(shard_, summary, messages.keys.first_keys, messages.keys.linked_keys,
                               messages.changes, messages.hot_values, replies.assignments, replies.moves,
                               replies.numberings, candidates_, elected_pivots_, piggyback.messages);

    piggyback.record_delivery(summaries, kFlagsAndPreviousCost);
    scope_.log.receive_piggyback(std::move(piggyback));
    for (const Buffer<StateId>& pivots : elected_pivots_)
      scope_.log.append_pivots(task_.hot_states.add_pivots(pivots));
    elected_pivots_ =
        task_.hot_states.elect_pivots(std::exchange(candidates_, Outbox<PivotCandidate>(shard_.rank_count)));
    append_messages(replies_.assignments, replies.assignments);
    append_messages(replies_.moves, replies.moves);
    append_messages(replies_.numberings, replies.numberings);
    if (sends_replies_) replied_step_count_ = step_count_;
    return summaries;
  }

  /// Returns the counts of the step, and charges the changes that have started it.
  StepCounts read_counts(std::span<const Summary> summaries) {
    std::uint64_t previous_cost = 0;
    for (const Summary& summary : summaries)
      previous_cost += summary[kFlagsAndPreviousCost] >> kPreviousCostShift;
    budget_.add_changes(saturate_cost(previous_cost));
    return {sum_summaries(summaries, kTouchedCount), sum_summaries(summaries, kHeavyCount),
            sum_summaries(summaries, kPropagationCost)};
  }

  /// Collective. Delivers the `late_messages` of the ranks that withheld theirs, and adds them to `messages`.
  void add_late_messages(StepMessages late_messages, StepMessages& messages) const {
    auto [keys, changes, hot_values] = std::move(late_messages);
    exchange_mixed_records(shard_, {}, keys.first_keys, keys.linked_keys, changes, hot_values);
    append_messages(messages.keys.first_keys, keys.first_keys);
    append_messages(messages.keys.linked_keys, keys.linked_keys);
    append_messages(messages.changes, changes);
    append_messages(messages.hot_values, hot_values);
  }

  void record_step(const StepCounts& counts, std::span<const Summary> summaries) {
    budget_.add_step(counts);
    ++step_count_;
    RoundTotals& totals = result_.last_round.totals;
    totals.touched_count = counts.touched_count;
    totals.max_rank_touched_count = 0;
    for (const Summary& summary : summaries)
      totals.max_rank_touched_count =
          std::max(totals.max_rank_touched_count, narrow_cast(summary[kTouchedCount]));
  }

  const RoundScope& scope_;
  const Shard& shard_;
  const BatchTask& task_;
  BatchKeys sent_keys_;
  BatchBudget budget_;
  BatchOwner owner_;
  BatchReplies replies_;               ///< Received so far.
  Outbox<PivotCandidate> candidates_;  ///< For the first step.
  Outbox<StateId> elected_pivots_;     ///< For the exchange after it.
  std::uint32_t step_count_ = 0;
  std::uint32_t replied_step_count_ = 0;
  // For the next exchange:
  std::uint64_t previous_cost_ = 0;  ///< Of this rank.
  bool has_conflict_ = false;        ///< In a block of this rank.
  bool sends_replies_ = false;
  BatchResult result_;
};

}  // namespace

BatchResult run_round_batch(const RoundScope& scope, const BatchTask& task, PendingMessages pending,
                            RoundKeys& keys) {
  scope.shard.report_step({"round batch"});
  RoundBatch batch(scope, task);
  batch.start_batch(std::move(pending));
  do {
    keys = task.collector.drain_keys(task.fingerprints);
  } while (batch.run_step(keys));
  return batch.finish_batch();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
