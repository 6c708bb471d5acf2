#include "refine/reachability/order_proof.h"

#include "refine/bitmap.h"
#include "refine/recent_states.h"
#include "refine/search/parents.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The first batch is small, because a scrambled numbering fails in it.
std::vector<ChunkBatch> plan_proof_batches(const RefineContext& context) {
  const ChunkBatch first_batch = plan_batches(context.shard, 0, 1)[0];
  const std::uint64_t patch_count = 2 * std::uint64_t{context.options.batch_record_count};
  std::vector<ChunkBatch> batches =
      plan_batches(context.shard, first_batch.end_chunk, context.input.estimate_chunk_count(patch_count));
  batches.insert(batches.begin(), first_batch);
  return batches;
}

/// Returns for each slot whether a lower state of this rank has a transition into it.
Buffer<std::uint8_t> flag_ascending_targets(const Shard& shard, const SweepGraph& graph) {
  Buffer<StateId> first_sources(graph.get_slot_count(), kNoState);
  for (const Chunk& chunk : shard.chunks) {
    shard.report_step({"scanning rows", chunk.first_index, shard.local_state_count});
    graph.for_each_patch(
        chunk, [first_state = chunk.first_state, sources = first_sources.data()](RowOffset row, Slot target) {
          sources[target] = std::min<StateId>(sources[target], first_state + row);
        });
  }
  Buffer<std::uint8_t> flags(first_sources.size());
  graph.get_ghosts().for_each_slot(
      [results = flags.data(), sources = first_sources.data()](std::size_t slot, StateId state) {
        results[slot] = sources[slot] < state ? 1 : 0;
      });
  return flags;
}

}  // namespace

StateId find_first_unproved_state(const RefineContext& context) {
  const Shard& shard = context.shard;
  Bitmap is_proved(shard.local_state_count);
  RecentStates sent_states(shard.shape.state_count);
  Outbox<LocalIndex> outbox(shard.rank_count);
  const auto prove_state = [&](StateId state) {
    const StateLocation owner = shard.placement.locate_state(state);
    if (shard.rank_count == 1) {
      is_proved.set_bit(owner.index);
    } else if (sent_states.insert_state(state)) {
      outbox[owner.rank].push_back(owner.index);
    }
  };
  if (const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
      start.rank == shard.rank) {
    const Chunk& chunk = shard.chunks[start.index >> shard.chunk_bits];
    prove_state(shard.shape.start_state);
    std::ranges::for_each(context.input.unpack_chunk(chunk).get_row(start.index - chunk.first_index),
                          prove_state);
  }

  // Batches ascend, so the states of a batch are decided after it, and a failure ends the pass early.
  for (const ChunkBatch& batch : plan_proof_batches(context)) {
    for (const Chunk& chunk : batch.owned_chunks)
      for_each_ascending_edge(context, chunk, [&](StateId, StateId target) { prove_state(target); });
    for (const Buffer<LocalIndex>& message : exchange_records(shard.communicator, outbox).messages) {
      for (const LocalIndex index : message) is_proved.set_bit(index);
    }
    StateId first_unproved = kNoState;
    for (const Chunk& chunk : batch.owned_chunks) {
      for (RowOffset row = 0; row < chunk.state_count && first_unproved == kNoState; ++row) {
        if (!is_proved.test_bit(chunk.first_index.add_offset(row))) first_unproved = chunk.first_state + row;
      }
    }
    first_unproved = all_reduce_value(shard.communicator, first_unproved, std::ranges::min);
    if (first_unproved != kNoState) return first_unproved;
    shard.report_step({"scanning rows", batch.end_chunk, shard.placement.get_chunk_count()});
    context.report_reached_states(
        std::min<std::uint64_t>(std::uint64_t{batch.end_chunk} << shard.chunk_bits, shard.shape.state_count));
  }
  return shard.shape.state_count;
}

StateId find_first_unproved_state(const RefineContext& context, const SweepGraph& graph) {
  const Shard& shard = context.shard;
  const Ghosts& ghosts = graph.get_ghosts();
  Buffer<std::uint8_t> is_proved = flag_ascending_targets(shard, graph);
  if (const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
      start.rank == shard.rank) {
    const Chunk& chunk = shard.chunks[start.index >> shard.chunk_bits];
    is_proved[start.index] = 1;
    const RowOffset start_row = start.index - chunk.first_index;
    graph.for_each_target(
        chunk, [&](RowOffset row, RowOffset) { return row == start_row; },
        [&](RowOffset, Slot target) { is_proved[target] = 1; });
  }
  ghosts.reduce_values(std::span(is_proved), std::bit_or{});
  LocalIndex index{};
  while (index < shard.local_state_count && is_proved[index] != 0) ++index;
  StateId first_unproved = index < shard.local_state_count ? shard.get_state(index) : shard.shape.state_count;
  for (const Summary& summary : exchange_summaries(shard.communicator, {first_unproved}))
    first_unproved = std::min(first_unproved, to_id(summary[0]));
  context.report_reached_states(first_unproved);
  return first_unproved;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
