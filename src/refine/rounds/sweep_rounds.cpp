#include "refine/rounds/sweep_rounds.h"

#include "refine/closure/closure_step.h"
#include "refine/closure/parent_sources.h"
#include "refine/paths/path_hash.h"
#include "refine/paths/rule_schedule.h"
#include "refine/rounds/sweep_partition.h"
#include "refine/sweep/change_codec.h"
#include "refine/sweep_split/announced_blocks.h"
#include "refine/sweep_split/sweep_split.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The SweepPartition, the terms of a round and the regions, beside the child indexes.
constexpr std::uint64_t kResidentBytesPerState = 26 + 3 * sizeof(StateId);
/// A rank with this many states takes seconds for a round. Waiting for the log then costs less than repeating
/// a second round after a fault.
constexpr std::uint64_t kMinFlushedStateCount = 1U << 23;

// The limits on the work of all sweep rounds, for each state. See journal/sweep-rounds.md.
constexpr std::uint64_t kMaxTouchesPerState = 24;
constexpr std::uint64_t kMaxWastedValuesPerState = 1;
constexpr std::uint64_t kPathValuesPerNewBlock = 16;

enum PushCounter { kChangeCount, kPathValueCount };

class SweepRounds {
 public:
  /// Collective.
  SweepRounds(RoundSequence& rounds, const SweepGraph& graph, Regions& regions, SweepPartition& partition)
      : rounds_(rounds),
        context_(rounds.context),
        shard_(context_.shard),
        graph_(graph),
        regions_(regions),
        partition_(partition),
        states_(partition.get_states()) {
    store_.set_used_bytes(context_.input.get_memory_bytes() + graph.get_memory_bytes() +
                          kResidentBytesPerState * shard_.local_state_count +
                          sizeof(ChildIndex) * graph.get_slot_count());
    if (rounds.get_round() > 0)
      graph.get_ghosts().push_values<ChildIndex, ChangeCodec>(states_.child_indexes);
  }

  /// Collective.
  void run_round() {
    for (std::uint8_t& flags : states_.flags) flags &= ~kRoundFlags;
    const std::optional<RoundRule> rule = has_rules_ ? schedule_.choose_rule() : std::nullopt;
    if (!rule || rule->rule != JumpRule::kDistance) {
      discard_closure();
      states_.source_radii = {};
    } else if (schedule_.needs_parent_sources()) {
      shard_.report_step({"closure"});
      closure_.reset();
      add_parent_sources(shard_, regions_.get_radii(), choose_announcement_limit(shard_, context_.options),
                         states_);
    }
    partition_.store_parent_blocks();
    KeyPages keys(shard_, context_.options, partition_.get_block_table().get_layout(), hash_, store_);
    std::uint64_t raised_count = 0;
    keys.set_radius_limit(has_rules_ ? schedule_.get_closure_limit(raised_count) : 0);
    if (rounds_.get_round() == 0) {
      collect_label_keys(keys);
    } else if (!rule) {
      sweep_rows<ClosureValue>({}, keys);
    } else if (rule->rule == JumpRule::kPathHash) {
      sweep_rows<std::uint64_t>(run_path_hash(rule->lanes), keys);
    } else {
      shard_.report_step({"closure"});
      if (!closure_) closure_.emplace(regions_, states_);
      raised_count = closure_->run_step(rounds_.recorder);
      closure_.reset();
      states_.source_radii = {};
      keys.set_radius_limit(schedule_.get_closure_limit(raised_count));
      keys.set_values(states_.values);
      sweep_rows<ClosureValue>(states_.values, keys);
    }
    const LocalCount change_count = split_blocks(keys);
    if (!states_.values.empty()) record_risen_values(states_, rounds_.recorder);
    states_.values = {};
    rounds_.finish_records([&](LocalIndex index) { return states_.blocks[index]; });
    if (!rounds_.is_last_round(totals_.new_block_count)) push_child_indexes(change_count, raised_count);
    const bool is_resumable = totals_.new_block_count <= context_.options.max_resumable_block_count;
    rounds_.finish_round(totals_.new_block_count, totals_.renumbered_size, is_resumable);
    if (is_resumable && has_long_rounds()) rounds_.log.flush_rounds();
  }

 private:
  void discard_closure() {
    closure_.reset();
    states_.values = {};
  }

  /// Collective. Returns the term of each state.
  Buffer<std::uint64_t> run_path_hash(const std::vector<PathLane>& lanes) {
    shard_.report_step({"path hash"});
    const PathHash hash(shard_, graph_, states_, lanes);
    CertificateRecorder& recorder = rounds_.recorder;
    recorder.start_round(JumpRule::kPathHash, hash.get_lanes());
    return hash.compute_terms(
        PathLimits::choose_limits(
            shard_, context_.options.batch_record_count,
            graph_.get_memory_bytes() +
                sizeof(ChildIndex) * (graph_.get_slot_count() - shard_.local_state_count)),
        [&](std::uint32_t lane, LocalIndex index, std::uint64_t value) {
          ++path_value_count_;
          if (!states_.is_alone(index))
            recorder.add_record(RecordKind::kAddend, states_.blocks[index], states_.child_indexes[index]);
          recorder.stage_value(index, value, narrow_cast<std::uint16_t>(lane));
        });
  }

  bool has_long_rounds() const {
    return std::uint64_t{shard_.placement.get_max_owned_count()} << shard_.chunk_bits >=
           kMinFlushedStateCount;
  }

  /// States with label 0 stay untouched, and so form the remainder of the root block.
  void collect_label_keys(KeyPages& keys) {
    shard_.report_step({"splitting by label"});
    Buffer<Label> labels(shard_.local_state_count);
    context_.input.for_each_label(shard_, [&](LocalIndex index, Label label) { labels[index] = label; });
    for (const Chunk& chunk : shard_.chunks)
      partition_.add_keys<Label>(chunk, {}, {&labels[chunk.first_index], chunk.state_count}, keys);
  }

  /// Collective. `values` is empty, or has the value that each state adds to its fingerprint.
  template <typename Value>
  void sweep_rows(std::span<const Value> values, KeyPages& keys) {
    const Bitmap is_affected = graph_.find_affected_chunks<ChildIndex>(states_.child_indexes);
    for (const Chunk& chunk : shard_.chunks) {
      shard_.report_step({"sweep", chunk.first_index, shard_.local_state_count});
      const std::span flags(&states_.flags[chunk.first_index], chunk.state_count);
      if (std::ranges::all_of(flags, [](std::uint8_t flag_set) { return (flag_set & kIsAlone) != 0; }))
        continue;
      std::span<const std::uint64_t> row_sums;
      if (is_affected.test_bit(chunk.first_index >> shard_.chunk_bits))
        row_sums = graph_.sum_rows<ChildIndex>(chunk, coefficients_, states_.child_indexes);
      partition_.add_keys(chunk, row_sums,
                          values.empty() ? values : values.subspan(chunk.first_index, chunk.state_count),
                          keys);
    }
  }

  /// Collective. Returns the number of local states with a new block.
  LocalCount split_blocks(KeyPages& keys) {
    keys.finish_keys();
    shard_.report_step({"splitting blocks"});
    totals_ = split_sweep_keys(shard_, context_.options, keys, partition_.get_block_table(), store_,
                               rounds_.get_next_block(), rounds_.log);
    return partition_.apply_split(keys, rounds_.log);
  }

  /// Collective.
  void push_child_indexes(LocalCount change_count, std::uint64_t raised_count) {
    SymbolVotes votes(shard_.shape.symbol_count);
    if (has_rules_ && schedule_.needs_votes()) {
      shard_.report_step({"counting votes"});
      votes = count_votes(shard_, graph_, states_, regions_.get_weight_exponents(),
                          {totals_.renumbered_size, rounds_.get_round()}, schedule_.get_ranking());
    }
    shard_.report_step({"sending changes"});
    RoundOutcome outcome{totals_.new_block_count, 0, raised_count, totals_.renumbered_size};
    std::vector<Summary> summaries;
    const auto exchange_messages = [&](Outbox<std::byte>& messages) {
      summaries =
          exchange_with_votes(shard_, messages, {change_count, std::exchange(path_value_count_, 0)}, votes);
    };
    graph_.get_ghosts().push_values<ChildIndex, ChangeCodec>(
        states_.child_indexes, [&](Outbox<std::byte>& messages) {
          if (!has_rules_ || !schedule_.expects_closure(outcome)) return exchange_messages(messages);
          closure_.emplace(regions_, states_).send_sources_with(messages, exchange_messages);
        });
    limit_work(sum_summaries(summaries, kPathValueCount));
    if (!has_rules_) return;
    outcome.change_count = sum_summaries(summaries, kChangeCount);
    schedule_.finish_round(outcome, votes);
  }

  /// Makes the current round the last sweep round if these rounds do not suit the input.
  void limit_work(std::uint64_t path_value_count) {
    SweepSchedule& schedule = context_.checkpoint.sweep_schedule;
    schedule.touched_count += totals_.touched_count;
    schedule.wasted_value_count +=
        path_value_count - std::min(path_value_count, kPathValuesPerNewBlock * totals_.new_block_count);
    const std::uint64_t state_count = shard_.shape.state_count;
    if (schedule.touched_count > kMaxTouchesPerState * state_count ||
        schedule.wasted_value_count > kMaxWastedValuesPerState * state_count)
      schedule.first_index_round = rounds_.get_round() + 1;
  }

  RoundSequence& rounds_;
  const RefineContext& context_;
  const Shard& shard_;
  const SweepGraph& graph_;
  Regions& regions_;
  SweepPartition& partition_;
  SweepStates& states_;
  SweepHash hash_{context_.options, shard_.shape};
  Buffer<std::uint64_t> coefficients_ = SweepHash::draw_symbol_coefficients(context_.options, shard_.shape);
  SpillStore store_{shard_.memory};
  bool has_rules_ = context_.options.jump_mode != JumpMode::kOff;
  RuleSchedule schedule_{context_.checkpoint, shard_.shape.state_count};
  std::optional<ClosureStep> closure_;  ///< Of the next round, if its sources have left with the changes.
  std::uint64_t path_value_count_ = 0;  ///< Of this rank, in the current round.
  SweepTotals totals_;                  ///< Of the last round.
};

}  // namespace

Partition run_sweep_rounds(RoundSequence& rounds, SweepStructures& structures,
                           absl::FunctionRef<Partition()> get_partition) {
  const RefineContext& context = rounds.context;
  if (rounds.get_round() == 0)
    context.checkpoint.sweep_schedule.first_index_round = context.options.max_sweep_round_count;
  const SweepGraph& graph = structures.get_graph();
  Regions regions = structures.build_regions();
  SweepPartition partition(context, regions, graph.get_slot_count(), get_partition());
  {
    SweepRounds sweep_rounds(rounds, graph, regions, partition);
    context.report_phase(Phase::kRounds);
    while (!rounds.is_stable() && structures.allows_sweep_round()) {
      sweep_rounds.run_round();
      structures.finish_storing_regions();
    }
  }
  rounds.log.flush_rounds();
  context.checkpoint.regions = {};
  return partition.take_partition();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
