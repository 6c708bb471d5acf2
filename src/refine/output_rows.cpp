#include "refine/output_rows.h"

#include "automaton/row_codec.h"
#include "refine/chunk_scan.h"
#include "shard/lookup.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

struct OutputPiece {
  StateId first_state = 0;
  PackedRows rows;  ///< Without `patch_targets`.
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
  return packed;
}

/// Returns the offsets in `chunk_map` at which the output states from `first_state` on first occur.
Buffer<StateId> find_representatives(std::span<const StateId> chunk_map, StateId first_state) {
  Buffer<StateId> offsets(chunk_map.size());
  StateId count = 0;
  for (StateId offset = 0; offset < chunk_map.size(); ++offset) {
    offsets[count] = offset;
    count += static_cast<StateId>(chunk_map[offset] == first_state + count);
  }
  offsets.resize(count);
  return offsets;
}

void write_batch(const RefineContext& context, std::span<const Chunk> chunks,
                 std::span<const StateId> state_map, std::span<const StateId> first_output_states,
                 DatasetWriter& writer) {
  const Shard& shard = context.shard;
  std::vector<OutputPiece> pieces;
  Buffer<StateId> targets;
  for (const Chunk& chunk : chunks) {
    const StateId first_state = first_output_states[chunk.first_index >> shard.chunk_bits];
    const Buffer<StateId> representatives =
        find_representatives(state_map.subspan(chunk.first_index, chunk.state_count), first_state);
    if (representatives.empty()) continue;
    PackedRows rows = select_chunk_rows(context.input, chunk, representatives);
    if (targets.empty()) targets.swap(rows.patch_targets);
    targets.append(std::exchange(rows.patch_targets, {}));
    pieces.push_back({first_state, rows});  // A copy has no spare capacity.
  }
  targets = look_up_states(shard, state_map, targets);
  const StateId* target = targets.begin();
  for (OutputPiece& piece : pieces) {
    PackedRows rows = std::move(piece.rows);
    rows.patch_targets.append({target, rows.patch_symbols.size()});
    target += rows.patch_symbols.size();
    writer.add_piece(piece.first_state, rows.get_row_count(), encode_rows(rows, shard.store.is_remote()));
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
