#include "refine/output/output_rows.h"

#include "base/posix_clock.h"
#include "rows/row_codec.h"
#include "rows/row_dataset.h"
#include "rows/row_selection.h"
#include "shard/distributed_array.h"
#include "shard/piece_tasks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The columns of the task of a chunk: its entries of StateMap::output_states and first_output_states.
enum ChunkColumn : std::uint8_t { kOutputStates, kFirstOutputState };

/// A checkpoint follows this many batches of a rank.
constexpr std::uint64_t kBatchesPerCheckpoint = 4;

/// Returns the offsets in `chunk_map` at which the output states from `first_state` on first occur.
Buffer<RowOffset> find_representatives(std::span<const StateId> chunk_map, StateId first_state) {
  Buffer<RowOffset> offsets(chunk_map.size());
  LocalCount count = 0;
  for (RowOffset offset = 0; offset < chunk_map.size(); ++offset) {
    offsets[count] = offset;
    count += static_cast<LocalCount>(chunk_map[offset] == first_state + count);
  }
  offsets.resize(count);
  return offsets;
}

StateId get_first_output_state(const PieceTask& task) {
  return task.get_column<StateId>(kFirstOutputState)[0];
}

/// Sets `packed` to the output rows of `task`, with their input targets.
void select_output_rows(const PieceTask& task, PackedRows& packed) {
  const Buffer<RowOffset> selected =
      find_representatives(task.get_column<StateId>(kOutputStates), get_first_output_state(task));
  if (task.pieces.size() == 1) return select_rows(*task.pieces[0].rows, selected, packed);
  DenseRows rows{task.pieces[0].rows->symbol_count};
  for (const TaskPiece& piece : task.pieces)
    append_unpacked_rows(*piece.rows, piece.rows->patch_targets, rows);
  pack_rows(rows, selected, packed);
}

/// Turns batches of tasks into output rows.
class BatchWriter {
 public:
  BatchWriter(const Shard& shard, const DistributedArray<StateId>& state_map, DatasetWriter& writer)
      : state_map_(state_map), writer_(writer), compresses_(shard.profile.compresses_segments) {}

  void operator()(std::span<const PieceTask> tasks) {
    if (tasks.size() == 1) {  // Needs no copies.
      select_output_rows(tasks[0], selected_);
      state_map_.read_values(selected_.patch_targets, selected_.patch_targets, CallMode::kOneSided);
      return add_row_piece(writer_, get_first_output_state(tasks[0]), selected_, compresses_);
    }
    std::vector<PackedRows> pieces;
    Buffer<StateId> targets;
    for (const PieceTask& task : tasks) {
      select_output_rows(task, selected_);
      targets.append(selected_.patch_targets);
      selected_.patch_targets.clear();
      pieces.push_back(selected_);  // A copy has no spare capacity.
    }
    state_map_.read_values(targets, targets, CallMode::kOneSided);
    const StateId* target = targets.begin();
    for (std::size_t index = 0; index < tasks.size(); ++index) {
      PackedRows rows = std::move(pieces[index]);
      rows.patch_targets.append({target, rows.patch_symbols.size()});
      target += rows.patch_symbols.size();
      add_row_piece(writer_, get_first_output_state(tasks[index]), rows, compresses_);
    }
  }

 private:
  const DistributedArray<StateId>& state_map_;
  DatasetWriter& writer_;
  bool compresses_;
  PackedRows selected_;
};

/// Returns a task for each of `chunks` that has a representative.
std::vector<PieceTask> make_tasks(const RefineContext& context, std::span<const Chunk> chunks,
                                  const StateMap& state_map) {
  std::vector<PieceTask> tasks;
  for (const Chunk& chunk : chunks) {
    const auto output_states =
        std::span(state_map.output_states).subspan(chunk.first_index, chunk.state_count);
    const auto first_state =
        std::span(state_map.first_output_states).subspan(chunk.first_index >> context.shard.chunk_bits, 1);
    if (std::ranges::find(output_states, first_state[0]) == output_states.end()) continue;
    PieceTask task{chunk.first_state};
    std::ranges::transform(context.input.get_pieces(chunk), std::back_inserter(task.pieces), make_task_piece);
    task.add_column(output_states);
    task.add_column(first_state);
    tasks.push_back(std::move(task));
  }
  return tasks;
}

void write_range(const RefineContext& context, std::vector<PieceTask> tasks, BatchWriter write_batch) {
  const Shard& shard = context.shard;
  const auto decode_piece = [&](const PieceTask&, std::size_t, ByteSpan encoded, PackedRows& rows) {
    decode_validated_rows(encoded, shard.shape.symbol_count, rows);
  };
  StateNumber position = 0;
  const auto process_batch = [&](std::span<const PieceTask> batch) {
    position = std::max(position, batch[0].first_state);
    shard.report_step({"writing rows", position, shard.shape.state_count,
                       /*later_sweep_count=*/1});
    write_batch(batch);
  };
  TaskProcessor processor{decode_piece, process_batch, context.options.batch_record_count};
  processor.min_batch_count = 2;  // The rows of one batch are stored while the next is computed.
  run_piece_tasks(shard, std::move(tasks), processor);
}

}  // namespace

void write_output_rows(const RefineContext& context, StateMap state_map) {
  const Shard& shard = context.shard;
  Checkpoint& checkpoint = context.checkpoint;
  const DistributedArray<StateId> shared_map(shard);
  shared_map.set_local_values(state_map.output_states);
  // The earlier phases have given all ranks similar work. This exchange also publishes `shared_map`.
  shard.rank_speeds->update_speeds(shard.communicator, {.processor = read_clock(CLOCK_THREAD_CPUTIME_ID)});
  // No exchange follows soon, so a rank that is slow at this delays no other.
  state_map.start_writes(context);
  const std::vector<ChunkBatch> ranges = plan_batches(
      shard, checkpoint.output_chunk_count,
      shard.profile.is_resumable
          ? context.input.estimate_chunk_count(kBatchesPerCheckpoint * context.options.batch_record_count)
          : shard.placement.get_chunk_count());
  // Two writers alternate, so that the state map or a range becomes durable while the next is computed.
  std::array<DatasetWriter, 2> writers{DatasetWriter(shard.store, Retention::kResult),
                                       DatasetWriter(shard.store, Retention::kResult)};
  for (std::size_t range = 0; range <= ranges.size(); ++range) {
    if (range < ranges.size()) {
      write_range(context, make_tasks(context, ranges[range].owned_chunks, state_map),
                  {shard, shared_map, writers[range % 2]});
      writers[range % 2].flush_segment();
    }
    if (range == 0) {
      state_map.commit_writes(context);
      continue;
    }
    collect_segments(shard, writers[(range - 1) % 2], checkpoint.quotient.output.rows);
    checkpoint.output_chunk_count = ranges[range - 1].end_chunk;
    if (range < ranges.size()) context.commit_checkpoint();
  }
  checkpoint.progress.phase = Phase::kVerification;
  context.commit_checkpoint();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
