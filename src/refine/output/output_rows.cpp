#include "refine/output/output_rows.h"

#include "automaton/row_codec.h"
#include "shard/lookup.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

struct OutputPiece {
  StateId first_state = 0;
  PackedRows rows;  ///< Without `patch_targets`.
};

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

/// Sets `packed` to the output rows of `chunk`, with their input targets. Returns their first output state,
/// or kNoState if it has none.
StateId select_output_rows(const RefineContext& context, const Chunk& chunk, const StateMap& state_map,
                           PackedRows& packed) {
  InputRows& input = context.input;
  const StateId first_state = state_map.first_output_states[chunk.first_index >> context.shard.chunk_bits];
  const Buffer<StateId> selected = find_representatives(
      std::span(state_map.output_states).subspan(chunk.first_index, chunk.state_count), first_state);
  if (selected.empty()) return kNoState;
  packed.labels.clear();
  input.for_each_piece(chunk, [&](StateId, const PackedRows& piece) {
    if (piece.get_row_count() == chunk.state_count) select_rows(piece, selected, packed);
  });
  if (packed.get_row_count() == 0) {
    DenseRows rows = input.unpack_chunk(chunk);
    keep_rows(rows, selected);
    pack_rows(rows, packed);
  }
  return first_state;
}

/// Stores all rows, a chunk at a time and without checkpoints. Requires that the ranks share memory.
void write_with_shared_map(const RefineContext& context, StateMap& state_map) {
  state_map.commit_writes(context);
  const Shard& shard = context.shard;
  const auto locate = [&placement = shard.placement](StateId state) { return placement.locate_state(state); };
  Dataset segments;
  const auto write_chunks = [&](std::span<const ByteSpan> state_maps) {
    PackedRows rows;
    for (const Chunk& chunk : shard.chunks) {
      const StateId first_state = select_output_rows(context, chunk, state_map, rows);
      if (first_state == kNoState) continue;
      gather_shared_values(state_maps, rows.patch_targets, locate, rows.patch_targets);
      Bytes segment = encode_row_segment(first_state, rows, shard.profile.compresses_segments);
      segments.push_back({shard.store.put_segment(std::move(segment), Retention::kResult).get(), first_state,
                          static_cast<StateId>(first_state + rows.get_row_count()), /*piece_count=*/1});
    }
  };
  shard.communicator.visit_shared_memory(std::as_bytes(std::span(state_map.output_states)), write_chunks);
  const Buffer<DatasetSegment> all_segments = gather_records<DatasetSegment>(shard.communicator, segments);
  context.checkpoint.quotient.output.rows.assign(all_segments.begin(), all_segments.end());
  context.checkpoint.output_chunk_count = shard.placement.get_chunk_count();
}

void write_batch(const RefineContext& context, std::span<const Chunk> chunks, const StateMap& state_map,
                 DatasetWriter& writer) {
  const Shard& shard = context.shard;
  std::vector<OutputPiece> pieces;
  Buffer<StateId> targets;
  PackedRows selected;
  for (const Chunk& chunk : chunks) {
    const StateId first_state = select_output_rows(context, chunk, state_map, selected);
    if (first_state == kNoState) continue;
    targets.append(selected.patch_targets);
    selected.patch_targets.clear();
    pieces.push_back({first_state, selected});  // A copy has no spare capacity.
  }
  targets = look_up_states<StateId>(shard, state_map.output_states, targets);
  const StateId* target = targets.begin();
  for (OutputPiece& piece : pieces) {
    PackedRows rows = std::move(piece.rows);
    rows.patch_targets.append({target, rows.patch_symbols.size()});
    target += rows.patch_symbols.size();
    writer.add_piece(piece.first_state, rows.get_row_count(),
                     encode_rows(rows, shard.profile.compresses_segments));
  }
}

std::uint32_t count_verification_sweeps(const Quotient& quotient) {
  return 2 + (quotient.traces.pass_count == 0 ? 0 : 1) + quotient.jumps.size();
}

void write_in_batches(const RefineContext& context, StateMap& state_map) {
  const Shard& shard = context.shard;
  Checkpoint& checkpoint = context.checkpoint;
  const std::vector<ChunkBatch> batches =
      plan_batches(shard, checkpoint.output_chunk_count,
                   context.input.estimate_chunk_count(context.options.batch_record_count));

  // Two writers alternate, so that the state map or a batch becomes durable while the next is computed.
  std::array<DatasetWriter, 2> writers{DatasetWriter(shard.store, Retention::kResult),
                                       DatasetWriter(shard.store, Retention::kResult)};
  for (std::size_t batch = 0; batch <= batches.size(); ++batch) {
    if (batch < batches.size()) {
      shard.report_step(
          {"writing rows", batch, batches.size(), count_verification_sweeps(checkpoint.quotient)});
      write_batch(context, batches[batch].owned_chunks, state_map, writers[batch % 2]);
      writers[batch % 2].flush_segment();
    }
    if (batch == 0) {
      state_map.commit_writes(context);
      continue;
    }
    collect_segments(shard, writers[(batch - 1) % 2], checkpoint.quotient.output.rows);
    checkpoint.output_chunk_count = batches[batch - 1].end_chunk;
    if (batch < batches.size()) context.commit_checkpoint();
  }
}

}  // namespace

void write_output_rows(const RefineContext& context, StateMap state_map) {
  if (context.shard.profile.is_resumable || !context.shard.profile.shares_memory) {
    write_in_batches(context, state_map);
  } else {
    write_with_shared_map(context, state_map);
  }
  context.checkpoint.progress.phase = Phase::kVerification;
  context.commit_checkpoint();
}

}  // namespace dfamin
