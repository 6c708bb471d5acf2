#include "tests/engine/simulated_job.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "automaton/state_column.h"
#include "base/hash.h"
#include "collective/in_process.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/row_set.h"
#include "rows/stored_automaton.h"
#include "shard/shard.h"
#include "tests/engine/faulty_communicator.h"

namespace dfamin {

Dataset store_in_random_pieces(SegmentStore& store, const Automaton& input, RandomEngine& random) {
  const StateId chunk_size = StateId{1} << get_chunk_bits(input.shape);
  const std::size_t symbol_count = input.shape.symbol_count;
  DatasetWriter writer(store, Retention::kInput);
  PackedRows packed;
  for (StateId first = 0; first < input.shape.state_count;) {
    StateId count = std::min<StateId>(chunk_size - first % chunk_size, input.shape.state_count - first);
    if (random() % 4 == 0) count = 1 + random() % count;
    pack_rows(
        {input.shape.symbol_count, Buffer<Label>(std::span(input.rows.labels).subspan(first, count)),
         Buffer<StateId>(std::span(input.rows.targets).subspan(first * symbol_count, count * symbol_count))},
        packed);
    writer.add_piece(first, count, encode_rows(packed, store.is_remote()));
    if (random() % 16 == 0) writer.flush_segment();
    first += count;
  }
  return writer.take_segments();
}

Dataset store_in_permuted_pieces(SegmentStore& store, const Automaton& input, RandomEngine& random) {
  RowIndexes rows = list_indexes(input.shape.state_count);
  RowSet set(input.shape.symbol_count);
  set.append_rows(rows, input.rows);
  std::ranges::shuffle(rows, random);
  RowSetCodec codec(input.shape);
  DatasetWriter writer(store, Retention::kInput);
  for (const std::span<const std::uint32_t> piece : codec.split_into_pieces(rows))
    writer.add_piece(piece.data() - rows.data(), piece.size(), codec.encode_piece(set, piece));
  Dataset dataset = writer.take_segments();
  for (DatasetSegment& segment : dataset) segment.permuted_piece_count = segment.piece_count;
  return dataset;
}

SimulatedJob::SimulatedJob(const Automaton& input, Rank rank_count, std::uint64_t seed, IdWidth id_width)
    : shape_(input.shape),
      random_(seed),
      store_(/*is_remote=*/random_() % 4 == 0),
      operations_(get_engine_operations(shape_, id_width)),
      engines_(rank_count) {
  checkpoint_.input = {input.shape, store_in_random_pieces(store_, input, random_)};
  checkpoint_.input_checksum = input_checksum_ = checksum_rows(0, input.rows);
  std::ranges::generate(engines_, operations_.create_engine);
  for (Rank shard = 0; seed % 2 == 1 && shard < rank_count; ++shard)
    shard_shares_.push_back(1 + mix_bits(seed + shard) % kFullShare);
}

bool SimulatedJob::run_epoch(const RefineOptions& options, std::uint64_t operation_limit) {
  store_.begin_epoch(checkpoint_);
  std::vector<std::size_t> rank_shards;
  for (std::size_t shard = 0; shard < engines_.size(); ++shard) {
    if (engines_[shard]) rank_shards.push_back(shard);
  }
  // The rank order is the order in which a receiver processes messages.
  std::shuffle(rank_shards.begin(), rank_shards.end(), random_);
  std::vector<Rank> shard_ranks(engines_.size(), kNoRank);
  for (Rank rank = 0; rank < rank_shards.size(); ++rank) shard_ranks[rank_shards[rank]] = rank;

  const Placement placement(shape_, shard_ranks, shard_shares_);
  const Rank crashing_rank = random_() % rank_shards.size();
  const std::uint64_t seed = random_();
  has_shared_memory_ = seed % 5 < 2;
  const ExecutionProfile profile{
      .shares_memory = has_shared_memory_,
      .compresses_segments = store_.is_remote(),
      .is_resumable = operation_limit != 0 || reports_until_damage_ >= 0 || seed % 7 >= 2};
  try {
    run_in_process(rank_shards.size(), [&](Communicator& inner) {
      const Rank rank = inner.get_rank();
      FaultyCommunicator communicator(inner, {.seed = seed + rank,
                                              .operation_limit = rank == crashing_rank ? operation_limit : 0,

                                              .has_shared_memory = has_shared_memory_});
      Shard shard(communicator, store_, placement, profile);
      // One rank in four has so little memory that some or all of its data is in scratch files.
      if (const std::uint64_t hash = mix_bits(seed + rank); hash % 4 == 0)
        shard.memory = {(hash >> 56) * shard.local_state_count, &scratch_space_};
      Checkpoint result = engines_[rank_shards[rank]]->run_epoch(
          shard, rank == 0 ? checkpoint_ : Checkpoint{}, options, *this);
      if (rank != 0) return;
      require_verified_input(result, shape_, input_checksum_);
      checkpoint_ = std::move(result);
      operation_count_ = communicator.get_operation_count();
    });
  } catch (const SimulatedCrash&) {
    return checkpoint_.progress.phase == Phase::kDone;
  } catch (const ScratchError&) {
    ++scratch_error_count_;
    for (const std::size_t shard : rank_shards) engines_[shard] = operations_.create_engine();
    return false;
  }
  return true;
}

void SimulatedJob::report_progress(const Progress& /*progress*/) {
  if (reports_until_damage_-- != 0) return;
  std::error_code error;  // Other ranks delete files meanwhile.
  for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path() / "scratch", error)) {
    const std::uintmax_t size = entry.file_size(error);
    if (!error) std::filesystem::resize_file(entry, 0, error);
    if (!error) std::filesystem::resize_file(entry, size, error);
  }
}

void SimulatedJob::change_membership() {
  engines_[random_() % engines_.size()] = random_() % 2 == 0 ? operations_.create_engine() : nullptr;
  if (std::ranges::all_of(engines_, std::logical_not())) engines_[0] = operations_.create_engine();
}

void SimulatedJob::commit_checkpoint(const Checkpoint& checkpoint) {
  EXPECT_GE(checkpoint.progress.round, checkpoint_.progress.round);
  EXPECT_GE(checkpoint.progress.phase, checkpoint_.progress.phase);
  checkpoint_ = decode_checkpoint(encode_checkpoint(checkpoint));
  store_.record_commit(checkpoint_);
  if (checkpoint.progress.phase == Phase::kRounds && checkpoint.progress.round == crash_round_)
    throw SimulatedCrash();
  if (checkpoint.renumbering.stage != crash_stage_) return;
  crash_stage_.reset();
  throw SimulatedCrash();
}

Automaton SimulatedJob::load_output() { return load_automaton(store_, checkpoint_.quotient.output); }

std::vector<StateId> SimulatedJob::load_state_map() {
  const Buffer<StateId> state_map = convert_state_column<StateId>(
      load_column_bytes(store_, checkpoint_.quotient.state_map, get_id_bytes(checkpoint_.id_width)),
      shape_.state_count);
  return {state_map.begin(), state_map.end()};
}

}  // namespace dfamin
