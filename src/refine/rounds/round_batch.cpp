#include "refine/rounds/round_batch.h"

#include "refine/hash_coefficients.h"
#include "refine/rounds/batch_keys.h"
#include "refine/rounds/batch_numbers.h"
#include "refine/rounds/key_routes.h"
#include "refine/rounds/mixed_exchange.h"
#include "refine/rounds/propagation.h"

namespace dfamin {
namespace {

/// The last counter has the flags of the piggyback, then kWithheldFlag, and then the exact cost.
enum StepCounter { kTouchedCount, kHeavyCount, kPropagationCost, kFlagsAndExactCost };
constexpr std::uint32_t kWithheldFlag = 1U << Piggyback::kFlagBits;
constexpr unsigned kExactCostShift = Piggyback::kFlagBits + 1;

enum ReplyCounter { kRenumberedSize, kSplitBlockCount };

/// Fingerprints and hash rounds use the lower indexes of draw_hash_coefficient.
constexpr std::uint64_t kFirstSaltIndex = std::uint64_t{1} << 32;

/// The messages of one step, by rank.
struct StepMessages {
  explicit StepMessages(Rank rank_count)
      : keys{Outbox<Key>(rank_count), Outbox<Key>(rank_count)}, changes(rank_count) {}

  StepKeys keys;
  Outbox<SpeculativeChange> changes;
};

/// The exchanges of one batch.
class RoundBatch {
 public:
  RoundBatch(const RoundScope& scope, const Subscriptions& subscriptions, std::uint64_t exact_cost)
      : scope_(scope),
        shard_(scope.shard),
        subscriptions_(subscriptions),
        sent_keys_(scope),
        exact_cost_(saturate_cost(exact_cost)),
        budget_(shard_.shape.state_count),
        owner_(scope) {}

  /// Collective. Returns the speculative changes for this rank, or nothing if the batch ends.
  std::optional<Buffer<SpeculativeChange>> run_step(const RoundKeys& keys, bool is_last) {
    const StepCounts local_counts = count_states(keys);
    const auto judge_step = [&](const StepCounts& counts) {
      return std::max(budget_.judge_step(counts), is_last ? StepVerdict::kFinish : StepVerdict::kContinue);
    };
    // The step may turn out too wide, so a rank far above its share withholds its messages at first.
    std::optional<StepMessages> early_messages =
        make_messages(keys, judge_step(local_counts), get_early_record_limit());
    const bool has_withheld = !early_messages;
    StepMessages messages = std::move(early_messages).value_or(StepMessages(shard_.rank_count));
    const std::vector<Summary> summaries = exchange_messages(local_counts, has_withheld, messages);

    const StepCounts counts{sum_summaries(summaries, kTouchedCount), sum_summaries(summaries, kHeavyCount),
                            sum_summaries(summaries, kPropagationCost)};
    const StepVerdict verdict = judge_step(counts);
    if (verdict == StepVerdict::kDiscard) return std::nullopt;
    if (std::ranges::any_of(summaries, is_withholding)) {
      add_late_messages(summaries,
                        *make_messages(keys, has_withheld ? verdict : StepVerdict::kDiscard, kNoLimit),
                        messages);
    }
    owner_.split_blocks(std::move(messages.keys));
    record_step(counts, summaries);
    if (verdict == StepVerdict::kFinish || counts.touched_count == 0) return std::nullopt;
    return concatenate_messages(std::move(messages.changes));
  }

  /// Collective. Delivers and applies the numbers of all steps.
  BatchResult finish_batch() {
    sent_keys_.restore_blocks();
    if (step_count_ == 0) return {};
    BatchReplies replies = owner_.take_replies();
    const std::vector<Summary> summaries = exchange_mixed_records(
        shard_, {owner_.get_numbering().renumbered_size, owner_.get_numbering().split_block_count},
        replies.assignments, replies.moves, replies.end_blocks);
    const BatchNumbers numbers(scope_.get_next_block(), step_count_, std::move(replies.end_blocks));
    for (Rank owner = 0; owner < shard_.rank_count; ++owner)
      numbers.resolve_assignments(owner, replies.assignments[owner]);
    auto& [totals, pending] = result_.last_round;
    pending = sent_keys_.apply_assignments(replies.assignments, numbers.resolve_moves(replies.moves));
    pending.member_counts.push_back(
        owner_.announce_blocks([&](BlockId block) { return numbers.resolve_block(shard_.rank, block); }));
    result_.new_block_counts = numbers.get_new_block_counts();
    totals.new_block_count = result_.new_block_counts.back();
    totals.renumbered_size = sum_summaries(summaries, kRenumberedSize);
    totals.split_block_count = sum_summaries(summaries, kSplitBlockCount);
    return std::move(result_);
  }

 private:
  static constexpr std::int64_t kNoLimit = std::numeric_limits<std::int64_t>::max();

  static std::uint32_t saturate_cost(std::uint64_t cost) {
    return std::min<std::uint64_t>(cost, BatchBudget::kMaxCost);
  }
  static bool is_withholding(const Summary& summary) {
    return (summary[kFlagsAndExactCost] & kWithheldFlag) != 0;
  }

  /// Four times this rank's share of the widest step, unless that takes less time than an exchange.
  std::int64_t get_early_record_limit() const {
    constexpr StateId kMinRecordCount = 1U << 14;
    return std::min(std::max(shard_.local_state_count / 8, kMinRecordCount),
                    scope_.options.batch_record_count);
  }

  StepCounts count_states(const RoundKeys& keys) const {
    StepCounts counts{.touched_count = keys.touched_count};
    if (budget_.judge_step(counts) == StepVerdict::kDiscard) return counts;
    Buffer<LocalIndex> indexes(keys.touched_count);
    LocalIndex* next_index = indexes.data();
    for (const Buffer<TouchedState>& page : keys.state_pages) {
      for (const TouchedState state : page) {
        *next_index++ = shard_.placement.locate_state(scope_.partition.get_state(state.position)).index;
        counts.heavy_count +=
            scope_.partition.get_members()[state.position].size_class == SizeClass::kHeavy ? 1 : 0;
      }
    }
    // In a loop of their own, the cache misses overlap.
    for (const LocalIndex index : indexes)
      counts.propagation_cost += get_propagation_cost(subscriptions_.get_in_degree(index));
    return counts;
  }

  Buffer<SpeculativeChange> make_changes(const RoundKeys& keys) const {
    const Uint128 salt =
        draw_hash_coefficient(scope_.options, kFirstSaltIndex + scope_.progress.round + step_count_);
    Buffer<SpeculativeChange> changes;
    changes.reserve(keys.touched_count);
    for (std::size_t page = 0; page < keys.key_pages.size(); ++page) {
      for (const auto [position, key_index] : keys.state_pages[page]) {
        const Key& key = keys.key_pages[page][key_index];
        const std::uint64_t hash =
            mix_bits(mix_bits(pack_pair(key.fingerprint[0], key.fingerprint[1]) ^ salt) ^ salt >> 64);
        changes.push_back({scope_.partition.get_state(position), {get_low(hash), get_high(hash)}});
      }
    }
    return changes;
  }

  /// Returns what `verdict` requires. Returns nothing, and has no effect, if that exceeds `record_limit` or
  /// would overload an owner.
  std::optional<StepMessages> make_messages(const RoundKeys& keys, StepVerdict verdict,
                                            std::int64_t record_limit) {
    StepMessages messages(shard_.rank_count);
    if (verdict == StepVerdict::kDiscard) return messages;
    if (record_limit != kNoLimit && (keys.touched_count > record_limit ||
                                     count_heavy_keys(keys, scope_.partition.get_layout(),
                                                      shard_.rank_count) > scope_.options.spread_key_count))
      return std::nullopt;
    if (verdict == StepVerdict::kContinue &&
        !distribute_changes<SpeculativeChange>(shard_, subscriptions_, make_changes(keys), record_limit,
                                               messages.changes)
             .empty())
      return std::nullopt;
    messages.keys = sent_keys_.route_keys(keys);
    return messages;
  }

  std::vector<Summary> exchange_messages(const StepCounts& counts, bool has_withheld,
                                         StepMessages& messages) {
    Piggyback piggyback = scope_.log.prepare_piggyback();
    const Summary summary{static_cast<StateId>(counts.touched_count),
                          static_cast<StateId>(counts.heavy_count), saturate_cost(counts.propagation_cost),
                          std::exchange(exact_cost_, 0) << kExactCostShift |
                              (has_withheld ? kWithheldFlag : 0) | piggyback.flags};
    std::vector<Summary> summaries =
        exchange_mixed_records(shard_, summary, messages.keys.first_keys, messages.keys.linked_keys,
                               messages.changes, piggyback.messages);
    piggyback.record_delivery(summaries, kFlagsAndExactCost);
    scope_.log.receive_piggyback(std::move(piggyback));
    if (step_count_ == 0) {
      std::uint64_t exact_cost = 0;
      for (const Summary& other : summaries) exact_cost += other[kFlagsAndExactCost] >> kExactCostShift;
      budget_.set_exact_cost(saturate_cost(exact_cost));
    }
    return summaries;
  }

  /// Collective. Delivers the `late_messages` of the ranks that withheld theirs, and adds them to `messages`.
  void add_late_messages(std::span<const Summary> summaries, StepMessages late_messages,
                         StepMessages& messages) const {
    StepKeys& keys = late_messages.keys;
    Outbox<SpeculativeChange>& changes = late_messages.changes;
    exchange_mixed_records(shard_, {}, keys.first_keys, keys.linked_keys, changes);
    for (Rank source = 0; source < shard_.rank_count; ++source) {
      if (!is_withholding(summaries[source])) continue;
      messages.keys.first_keys[source].swap(keys.first_keys[source]);
      messages.keys.linked_keys[source].swap(keys.linked_keys[source]);
      messages.changes[source].swap(changes[source]);
    }
  }

  void record_step(const StepCounts& counts, std::span<const Summary> summaries) {
    budget_.add_step(counts);
    ++step_count_;
    result_.totals = budget_.get_totals();
    RoundTotals& totals = result_.last_round.totals;
    totals.touched_count = counts.touched_count;
    totals.max_rank_touched_count = 0;
    for (const Summary& summary : summaries)
      totals.max_rank_touched_count = std::max(totals.max_rank_touched_count, summary[kTouchedCount]);
  }

  const RoundScope& scope_;
  const Shard& shard_;
  const Subscriptions& subscriptions_;
  BatchKeys sent_keys_;
  std::uint32_t exact_cost_;  ///< Of this rank, until the first exchange.
  BatchBudget budget_;
  BatchOwner owner_;
  std::uint32_t step_count_ = 0;
  BatchResult result_;
};

}  // namespace

std::uint64_t sum_propagation_costs(const Shard& shard, const Subscriptions& subscriptions,
                                    const ChangePages& changes) {
  std::uint64_t cost = 0;
  for (const Buffer<ChildChange>& page : changes) {
    for (const ChildChange change : page)
      cost +=
          get_propagation_cost(subscriptions.get_in_degree(shard.placement.locate_state(change.state).index));
  }
  return cost;
}

BatchResult run_round_batch(const RoundScope& scope, const BatchTask& task, RoundKeys& keys) {
  scope.shard.report_step({"round batch"});
  RoundBatch batch(scope, task.subscriptions, task.exact_cost);
  std::uint32_t step_count = 0;
  while (const auto changes = batch.run_step(keys, /*is_last=*/++step_count == task.max_round_count)) {
    task.fingerprints.add_changes(*changes);
    keys = task.collector.drain_keys(task.fingerprints);
  }
  return batch.finish_batch();
}

}  // namespace dfamin
