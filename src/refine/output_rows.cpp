#include "refine/output_rows.h"

#include "automaton/row_codec.h"
#include "refine/chunk_scan.h"
#include "shard/lookup.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

struct OutputPiece {
  StateId first_state = 0;
  PackedRows rows;
};

/// Returns, for each owned chunk, the number of output states that have a member in a lower chunk.
Buffer<StateId> find_first_output_states(const Shard& shard, std::span<const StateId> state_map) {
  Buffer<StateId> end_states;
  for (const Chunk& chunk : shard.chunks) {
    StateId end_state = 0;
    // kNoState + 1 wraps to 0.
    for (const StateId state : state_map.subspan(chunk.first_index, chunk.state_count))
      end_state = std::max(end_state, state + 1);
    end_states.push_back(end_state);
  }
  return scan_chunks(shard, std::move(end_states), std::ranges::max).prefixes;
}

/// Returns the rows of `chunk` at the ascending offsets `selected`, with their input targets.
PackedRows select_chunk_rows(InputRows& input, const Chunk& chunk, std::span<const StateId> selected) {
  PackedRows packed;

  input.for_each_piece(chunk, [&](StateId, const PackedRows& piece) {
    if (piece.get_row_count() == chunk.state_count) select_rows(piece, selected, packed);
  });
  if (packed.get_row_count() == 0) {
    DenseRows rows = input.unpack_chunk(chunk);
    keep_rows(rows, selected);
    pack_rows(rows, packed);
  }
  return {packed};  // A copy has no spare capacity.
}

void write_batch(const RefineContext& context, std::span<const Chunk> chunks,
                 std::span<const StateId> state_map, std::span<const StateId> first_output_states,
                 DatasetWriter& writer) {
  const Shard& shard = context.shard;
  std::vector<OutputPiece> pieces;
  Buffer<StateId> targets;
  Buffer<StateId> representatives;
  for (const Chunk& chunk : chunks) {
    const StateId first_state = first_output_states[chunk.first_index >> shard.chunk_bits];
    representatives.clear();
    for (StateId row = 0; row < chunk.state_count; ++row) {
      if (state_map[chunk.first_index + row] == first_state + representatives.size())
        representatives.push_back(row);
    }
    if (representatives.empty()) continue;
    pieces.push_back({first_state, select_chunk_rows(context.input, chunk, representatives)});
    targets.append(pieces.back().rows.patch_targets);
  }
  targets = look_up_states(shard, state_map, targets);
  const StateId* target = targets.begin();
  for (OutputPiece& piece : pieces) {
    std::copy_n(target, piece.rows.patch_targets.size(), piece.rows.patch_targets.begin());
    target += piece.rows.patch_targets.size();
    writer.add_piece(piece.first_state, piece.rows.get_row_count(),
                     encode_rows(piece.rows, shard.store.is_remote()));
  }
}

}  // namespace

void write_output_rows(const RefineContext& context, std::span<const StateId> state_map) {
  const Shard& shard = context.shard;
  Checkpoint& checkpoint = context.checkpoint;
  const Buffer<StateId> first_output_states = find_first_output_states(shard, state_map);
  const std::vector<ChunkBatch> batches =
      plan_batches(shard, checkpoint.output_chunk_count,
                   context.input.estimate_chunk_count(context.options.batch_record_count));

  // Two writers alternate, so that one batch becomes durable while the next is computed.
  std::array<DatasetWriter, 2> writers{DatasetWriter(shard.store, Retention::kResult),
                                       DatasetWriter(shard.store, Retention::kResult)};
  for (std::size_t batch = 0; batch <= batches.size(); ++batch) {
    if (batch < batches.size()) {
      write_batch(context, batches[batch].owned_chunks, state_map, first_output_states, writers[batch % 2]);
      writers[batch % 2].flush_segment();
    }
    if (batch == 0) continue;
    collect_segments(shard, writers[(batch - 1) % 2], checkpoint.quotient.output.rows);
    checkpoint.output_chunk_count = batches[batch - 1].end_chunk;
    if (batch < batches.size()) context.commit_checkpoint();
  }
  checkpoint.progress.phase = Phase::kVerification;
  context.commit_checkpoint();
}

}  // namespace dfamin
