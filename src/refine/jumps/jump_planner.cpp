#include "refine/jumps/jump_planner.h"

#include "base/record_codec.h"
#include "refine/jumps/block_symbols.h"
#include "refine/jumps/distances.h"
#include "refine/jumps/exact_depths.h"
#include "refine/jumps/path_hashes.h"
#include "refine/jumps/probes.h"
#include "refine/search/saved_progress.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A distance jump is skipped if it would lose this fraction of the next round's blocks.
constexpr std::uint64_t kLostShare = 3;
/// kSymbolHash is tried first if the last round created at most this many blocks, of this mean size. Its
/// probe ignores smaller blocks.
constexpr std::uint64_t kMaxPeriodicBlockCount = 16;
constexpr StateCount kLargeBlockSize = 32;
constexpr std::uint32_t kProbedPathLength = 10;
/// kBlockHash is tried first if the blocks are below this size, and otherwise only once it is overdue.
constexpr StateCount kBlockHashSizeLimit = 256;
/// The partition and the arrays of compute_exact_depths. Its patches get the rest of the memory.
constexpr std::uint64_t kDepthBytesPerState = 96;
constexpr std::uint64_t kDepthBytesPerPatch = 8;

std::uint64_t count_newest_blocks(const Checkpoint& checkpoint) {
  return count_new_blocks(checkpoint, checkpoint.progress.round - 1);
}

/// Collective.
bool can_distances_help(const JumpScope& scope) {
  return count_lost_blocks(scope) * kLostShare < count_newest_blocks(scope.context.checkpoint);
}

/// Collective. Distances tell chains apart. They do little for a periodic structure, which shows in few,
/// large new blocks, or for chains that the rounds have already cut into small blocks.
std::vector<JumpKind> list_due_kinds(const JumpScope& scope) {
  const std::uint64_t block_count = count_newest_blocks(scope.context.checkpoint);
  std::vector kinds{JumpKind::kDistance, JumpKind::kSymbolHash};
  if (block_count <= kMaxPeriodicBlockCount &&
      all_reduce_value(scope.shard.communicator, scope.list_newest_members().size()) >=
          kLargeBlockSize * block_count)
    std::ranges::reverse(kinds);
  if (has_small_blocks(scope, kBlockHashSizeLimit)) kinds.insert(kinds.begin(), JumpKind::kBlockHash);
  demote_failed_kinds(scope.context, kinds);
  return kinds;
}

std::vector<std::uint32_t> list_failed_symbols(const RefineContext& context) {
  std::vector<std::uint32_t> symbols;
  for (const RoundRule& jump : get_jumps(context.checkpoint)) {
    if (get_kind(jump) == JumpKind::kSymbolHash && has_failed(context, jump))
      symbols.push_back(jump.lanes[0].symbol);
  }
  return symbols;
}

/// Collective.
bool exceeds_jump_length(const Shard& shard, std::span<const SearchDepth> depths) {
  const auto is_too_deep = [](SearchDepth depth) {
    return depth != kUnvisitedDepth && depth > kMaxJumpLength;
  };
  return shard.shape.state_count > kMaxJumpLength &&
         is_true_on_any_rank(shard.communicator, std::ranges::any_of(depths, is_too_deep));
}

template <typename Count>
Buffer<std::uint32_t> saturate_counts(Buffer<Count> counts) {
  if constexpr (std::same_as<Count, std::uint32_t>) {
    return counts;
  } else {
    Buffer<std::uint32_t> saturated(counts.size());
    std::ranges::transform(counts, saturated.begin(), saturate_to_32_bits);
    return saturated;
  }
}

/// Starts to store a JumpRecord for each state.
void append_records(const Shard& shard, const JumpColumns& columns, DatasetWriter& writer) {
  const JumpColumns::SourceTag* source = columns.source_tags.begin();
  Buffer<JumpRecord> records;
  for (const Chunk& chunk : shard.chunks) {
    records.clear();
    for_each_state(chunk, [&](LocalIndex index) {
      const bool has_tag = source != columns.source_tags.end() && source->index == index;
      records.push_back({columns.parameters[index], has_tag ? source++->tag : 0, columns.values[index]});
    });
    writer.add_piece(chunk.first_state, chunk.state_count, encode_records(records));
  }
  writer.flush_segment();
}

JumpColumns split_records(std::span<const JumpRecord> records) {
  JumpColumns columns{.parameters = Buffer<std::uint32_t>(records.size()),
                      .values = Buffer<std::uint64_t>(records.size())};
  std::ranges::transform(records, columns.parameters.begin(), &JumpRecord::parameter);
  std::ranges::transform(records, columns.values.begin(), &JumpRecord::value);
  for (LocalIndex index{}; index < records.size(); ++index) {
    if (records[index].source_tag != 0) columns.source_tags.push_back({index, records[index].source_tag});
  }
  return columns;
}

/// Adds the records of automaton/certificate.h. A fixed state is closed, so only its value matters.
void record_jump(JumpRule rule, JumpColumns columns, const JumpRound& round) {
  Bitmap needs_value(columns.values.size());
  const JumpColumns::SourceTag* source = columns.source_tags.begin();
  for (LocalIndex index{}; index < columns.values.size(); ++index) {
    const BlockId block = round.partition.get_state_block(index).block;
    const std::uint32_t parameter = columns.parameters[index];
    const bool has_tag = source != columns.source_tags.end() && source->index == index;
    const std::uint64_t source_value = has_tag ? pack_pair(parameter, source++->tag) : 0;
    if (block == kNoBlock) continue;
    if (parameter != JumpRecord::kFixed) {
      round.recorder.add_record(rule == JumpRule::kDistance ? RecordKind::kFloor : RecordKind::kAddend, block,
                                parameter);
      round.recorder.add_record(RecordKind::kSource, block, source_value);
    }
    if (!has_tag || columns.values[index] != source_value) needs_value.set_bit(index);
  }
  columns.parameters = {};  // The staged values cannot spill.
  for (LocalIndex index{}; index < columns.values.size(); ++index) {
    if (needs_value.test_bit(index)) round.recorder.stage_value(index, columns.values[index]);
  }
}

/// Collective. Like make_distance_equation, but a jump that was interrupted before saves the result.
DistanceEquation load_or_make_equation(const JumpScope& scope, Buffer<SearchDepth>& depths,
                                       bool reverses_direction) {
  JumpProgress& progress = scope.context.checkpoint.jump_progress;
  if (!scope.is_resumed) return make_distance_equation(scope, depths, reverses_direction);
  std::optional<JumpColumns> saved = scope.run_without_partition([&] {
    const auto records = load_saved_column<JumpRecord>(scope.shard, progress.equation);
    return records ? std::optional(split_records(*records)) : std::nullopt;
  });
  if (saved) return {static_cast<Direction>(progress.equation_direction), *std::move(saved)};
  DistanceEquation equation = make_distance_equation(scope, depths, reverses_direction);
  scope.context.sink.begin_save();
  DatasetWriter writer(scope.shard.store, Retention::kSave);
  append_records(scope.shard, equation.columns, writer);
  collect_segments(scope.shard, writer, progress.equation);
  progress.equation_direction = static_cast<std::uint32_t>(equation.direction);
  scope.context.commit_checkpoint();
  return equation;
}

}  // namespace

std::uint32_t JumpPlanner::get_next_check_round() const {
  const Checkpoint& checkpoint = context_.checkpoint;
  if (context_.options.jump_mode == JumpMode::kOff) return UINT32_MAX;
  return std::max(checkpoint.next_jump_check_round, is_forced() ? 1 : kFirstCheckRound);
}

void JumpPlanner::consider_jump(const JumpRound& round, RoundLog& log) {
  Checkpoint& checkpoint = context_.checkpoint;
  const std::uint32_t number = checkpoint.progress.round;
  const JumpScope scope{context_,
                        context_.shard,
                        round.partition,
                        BlockId(checkpoint.get_first_block(number - 1)),
                        round.indexes,
                        round.subscriptions,
                        number == first_round_};
  // The probes need memory before a jump is certain.
  SpilledArrays spilled_holders(context_.shard);
  const auto release_memory = [&] {
    round.partition.get_block_table().spill_holders(spilled_holders);
    round.partition.release_memory();
    round.fingerprints.release_memory();
  };
  const auto begin_jump = [&](std::uint64_t bytes_per_state) {
    log.flush_rounds();  // A crash must repeat the jump alone.
    build_edge_entries(context_.shard, context_.input, round.indexes, bytes_per_state);
  };
  std::optional<Jump> jump;
  if (const FinishedJump& finished = checkpoint.jump_progress.finished_jump; finished.round == number) {
    release_memory();
    jump = Jump{finished.rule, finished.symbol, scope.run_without_partition([&] {
                  return split_records(read_column<JumpRecord>(context_.shard, finished.records));
                })};
  } else if (is_forced()) {
    release_memory();
    jump = try_forced_jump(scope, begin_jump);
  } else if (const std::vector<JumpKind> kinds = list_overdue_kinds(context_); !kinds.empty()) {
    release_memory();
    jump = try_jumps(scope, kinds, /*uses_probes=*/false, begin_jump);
  }
  const bool is_due = !jump && !is_forced() && is_jump_due(scope);
  if (is_due) {
    release_memory();
    jump = try_jumps(scope, list_due_kinds(scope), /*uses_probes=*/true, begin_jump);
  }
  const bool has_jumped = jump.has_value();
  if (jump) apply_jump(*std::move(jump), round);
  spilled_holders.restore_arrays();

  // Only now, because the checkpoints within a jump must repeat this check.
  checkpoint.next_jump_check_round = saturate_to_32_bits(
      is_forced() ? std::uint64_t{number} + 1 + number / 4 : plan_next_check(context_, is_due, has_jumped));
}

std::optional<JumpPlanner::Jump> JumpPlanner::try_forced_jump(const JumpScope& scope, BeginJump begin_jump) {
  constexpr std::array kKinds{JumpKind::kDistance, JumpKind::kSymbolHash, JumpKind::kDistance,
                              JumpKind::kBlockHash};
  const std::uint64_t choice =
      mix_bits(fold_pair(context_.checkpoint.progress.round, scope.first_newest_block));
  return try_jumps(scope, {&kKinds[choice % kKinds.size()], 1}, /*uses_probes=*/false, begin_jump);
}

std::optional<JumpPlanner::Jump> JumpPlanner::try_jumps(const JumpScope& scope,
                                                        std::span<const JumpKind> kinds, bool uses_probes,
                                                        BeginJump begin_jump) {
  for (const JumpKind kind : kinds) {
    if (auto jump = kind == JumpKind::kDistance ? try_distance_jump(scope, uses_probes, begin_jump)
                                                : try_path_hash_jump(scope, kind, uses_probes, begin_jump))
      return jump;
  }
  return std::nullopt;
}

std::optional<JumpPlanner::Jump> JumpPlanner::try_distance_jump(const JumpScope& scope, bool uses_probes,
                                                                BeginJump begin_jump) {
  if (uses_probes && !can_distances_help(scope)) return std::nullopt;
  const Shard& shard = scope.shard;
  const std::uint64_t search_bytes_per_state =
      exact_depths_ ? 0
                    : kDepthBytesPerState +
                          (kDepthBytesPerPatch * context_.input.get_patches_per_chunk() >> shard.chunk_bits);
  begin_jump(std::max(kJumpBytesPerState, search_bytes_per_state));
  shard.report_step({"jump: depths"});
  if (!exact_depths_) {
    std::uint64_t used_bytes =
        context_.input.get_memory_bytes() + scale_to_id_width(kDepthBytesPerState) * shard.local_state_count;
    for (const EdgeIndex& edges : scope.indexes) used_bytes += edges.get_memory_bytes();
    exact_depths_ = scope.run_without_partition([&] {
      return compute_exact_depths(context_, scope.is_resumed, shard.memory.get_spare_bytes(used_bytes));
    });
  }
  spilled_depths_.restore_arrays();
  if (exceeds_jump_length(shard, exact_depths_->depths)) return std::nullopt;
  return solve_distance_jump(scope);
}

JumpPlanner::Jump JumpPlanner::solve_distance_jump(const JumpScope& scope) {
  scope.shard.report_step({"jump"});
  const auto failure_count = std::ranges::count_if(
      get_jumps(context_.checkpoint),
      [&](const RoundRule& jump) { return jump.rule == JumpRule::kDistance && has_failed(context_, jump); });
  SpilledArrays spilled(scope.shard);
  spilled.spill_array(exact_depths_->parents);
  DistanceEquation equation = load_or_make_equation(scope, exact_depths_->depths, failure_count % 3 == 2);
  SpilledArrays spilled_blocks(scope.shard);
  scope.partition.spill_blocks(spilled_blocks);
  spilled.restore_arrays();
  Jump jump{.rule = JumpRule::kDistance,
            .columns = solve_distances(scope, *exact_depths_, std::move(equation))};
  spilled_depths_.spill_array(exact_depths_->depths);
  spilled_depths_.spill_array(exact_depths_->parents);
  spilled_blocks.restore_arrays();
  return jump;
}

std::optional<JumpPlanner::Jump> JumpPlanner::try_path_hash_jump(const JumpScope& scope, JumpKind kind,
                                                                 bool uses_probes,
                                                                 BeginJump begin_jump) const {
  Buffer<std::uint32_t> block_sizes =
      saturate_counts(scope.look_up_blocks<StateCount>(scope.get_block_sizes(), 1));
  const bool has_one_symbol = kind == JumpKind::kSymbolHash;
  const bool probes_path = uses_probes && has_one_symbol;
  const PathProbe probe(scope, block_sizes, probes_path ? kLargeBlockSize : 2);
  const Buffer<std::uint32_t> ranking = probe.rank_symbols(list_failed_symbols(context_));
  if (probes_path && !probe.has_path(ranking[0], kProbedPathLength)) return std::nullopt;
  begin_jump(kJumpBytesPerState);
  Buffer<std::uint32_t> symbols = has_one_symbol ? Buffer<std::uint32_t>(block_sizes.size(), ranking[0])
                                                 : select_block_symbols(scope, block_sizes, ranking);
  scope.shard.report_step({"jump"});
  return Jump{JumpRule::kPathHash, has_one_symbol ? ranking[0] : kAddendSymbol,
              compute_path_hashes(scope, std::move(block_sizes), std::move(symbols))};
}

void JumpPlanner::save_jump(const Jump& jump) const {
  JumpProgress& progress = context_.checkpoint.jump_progress;
  context_.sink.begin_save();
  DatasetWriter writer(context_.shard.store, Retention::kSave);
  append_records(context_.shard, jump.columns, writer);
  progress.finished_jump = {context_.checkpoint.progress.round, jump.rule, jump.symbol};
  collect_segments(context_.shard, writer, progress.finished_jump.records);
  progress.equation.clear();
  context_.commit_checkpoint();
}

void JumpPlanner::apply_jump(Jump jump, const JumpRound& round) const {
  FinishedJump& finished = context_.checkpoint.jump_progress.finished_jump;
  // A crash must repeat only the round.
  if (context_.shard.profile.is_resumable && finished.round == 0) save_jump(jump);
  finished = {};

  const JumpColumns& columns = jump.columns;
  for (LocalIndex index{}; index < columns.values.size(); ++index) {
    if (columns.parameters[index] != JumpRecord::kFixed && columns.values[index] != 0)
      round.fingerprints.add_value(round.partition.get_local_position(index), columns.values[index]);
  }
  std::vector<PathLane> lanes;
  if (jump.rule == JumpRule::kPathHash) lanes.push_back({.symbol = jump.symbol, .next_lane = 0});
  round.recorder.start_round(jump.rule, std::move(lanes));
  record_jump(jump.rule, std::move(jump.columns), round);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
