#include "refine/output/state_map.h"

#include "base/record_codec.h"
#include "refine/bitmap.h"
#include "refine/block_layout.h"
#include "rows/lineage.h"
#include "shard/chunk_scan.h"
#include "shard/lookup.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The output state of a block, for the owner of the block.
struct BlockValue {
  LocalIndex slot;
  PackedId value;
};

/// The local states in one range of all states. The exchanges of a slice fit a batch.
struct Slice {
  std::span<const Chunk> chunks;
  LocalIndex begin{};
  LocalIndex end{};
};

/// The ranges ascend, and are the same on all ranks.
std::vector<Slice> plan_slices(const RefineContext& context) {
  // A smaller slice saves little beside the partition.
  constexpr std::uint32_t kMaxSliceCount = 16;
  const Shard& shard = context.shard;
  const std::uint32_t chunk_count = std::max(context.options.batch_record_count >> shard.chunk_bits,
                                             shard.placement.get_max_owned_count() / kMaxSliceCount + 1);
  std::vector<Slice> slices;
  LocalIndex end{};
  for (const ChunkBatch& batch : plan_batches(shard, /*first_chunk=*/0, chunk_count)) {
    const LocalIndex begin = end;
    for (const Chunk& chunk : batch.owned_chunks) end = end.add_offset(chunk.state_count);
    slices.push_back({batch.owned_chunks, begin, end});
  }
  return slices;
}

/// Collective. Marks the states of `slice` that are the smallest member of their block. `minimums` has the
/// smallest member of each local block in the slices so far.
void mark_representatives(const Shard& shard, const BlockLayout& layout, const Partition& partition,
                          const Slice& slice, std::span<StateId> minimums, Bitmap& is_representative) {
  Buffer<StateId> blocks;
  Buffer<StateId> members;
  for (LocalIndex index = slice.begin; index < slice.end; ++index) {
    const StateBlock& member = partition[index];
    if (member.block == kNoBlock) continue;
    if (can_split(member.size_class)) {
      blocks.push_back(member.block);
      members.push_back(shard.get_state(index));
    } else {
      is_representative.set_bit(index);
    }
  }

  // Each rank proposes its smallest member of each block, and the owner of the block replies whether it won.
  const LookupPlan plan(shard.rank_count, blocks,
                        [&](StateId block) { return layout.locate_block(BlockId(block)); });
  Outbox<std::uint32_t> replies;
  for (const auto& proposals : plan.lower_values(shard.communicator, members, minimums)) {
    std::ranges::transform(proposals, replies.emplace_back(proposals.size()).begin(),
                           [&](LookupPlan::Bound bound) { return bound.value == minimums[bound.index]; });
  }
  Buffer<std::uint32_t> has_won = plan.merge_replies(exchange_records(shard.communicator, replies).messages);
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (std::exchange(has_won[plan.get_request_indexes()[index]], 0) != 0)
      is_representative.set_bit(shard.placement.locate_state(members[index]).index);
  }
}

/// Collective.
Bitmap find_representatives(const Shard& shard, const BlockLayout& layout, const Partition& partition,
                            std::span<const Slice> slices) {
  Bitmap is_representative(partition.size());
  Buffer<StateId> minimums(layout.get_slot_count(shard.rank), kNoState);
  for (const Slice& slice : slices)
    mark_representatives(shard, layout, partition, slice, minimums, is_representative);
  return is_representative;
}

/// Collective. Returns the output state of each local block. `state_map` has the output states of the
/// representatives only.
Buffer<StateId> map_blocks(const Shard& shard, const BlockLayout& layout, const Partition& partition,
                           std::span<const Slice> slices, std::span<const StateId> state_map) {
  Buffer<StateId> output_states(layout.get_slot_count(shard.rank));
  for (const Slice& slice : slices) {
    Outbox<BlockValue> outbox(shard.rank_count);
    for (LocalIndex index = slice.begin; index < slice.end; ++index) {
      // A leaf has no other member and no child, so no state looks it up.
      if (state_map[index] == kNoState || partition[index].size_class == SizeClass::kLeaf) continue;
      const StateLocation owner = layout.locate_block(partition[index].block);
      outbox[owner.rank].push_back({owner.index, state_map[index]});
    }
    for (const Buffer<BlockValue>& message : exchange_records(shard.communicator, outbox).messages) {
      for (const auto [slot, output_state] : message) output_states[slot] = output_state;
    }
  }
  return output_states;
}

/// Returns the parent block of each representative in `slice`, and the block of each other state.
Buffer<StateId> list_needed_blocks(const Partition& partition, const Slice& slice,
                                   std::span<const StateId> state_map) {
  Buffer<StateId> blocks(slice.end - slice.begin);
  for (LocalIndex index = slice.begin; index < slice.end; ++index) {
    const BlockId block =
        state_map[index] != kNoState ? partition[index].parent_block : partition[index].block;
    // The root and unreachable states need nothing, and look up the root.
    blocks[index - slice.begin] = block == kNoBlock ? kRootBlock : block;
  }
  return blocks;
}

/// Finds the birth round of a block in constant expected time.
class BirthRounds {
 public:
  explicit BirthRounds(std::span<const StateNumber> block_counts)
      : block_counts_(block_counts), shift_(get_bit_width(block_counts.back() / (4 * block_counts.size()))) {
    for (std::uint64_t slot = 0; slot <= (std::uint64_t{block_counts.back()} >> shift_) + 1; ++slot) {
      first_rounds_.push_back(
          narrow_cast(std::ranges::upper_bound(block_counts, slot << shift_) - block_counts.begin()));
    }
  }

  std::uint32_t find_round(BlockId block) const {
    const std::uint32_t* slot = &first_rounds_[block >> shift_];
    return narrow_cast(
        std::upper_bound(block_counts_.begin() + slot[0], block_counts_.begin() + slot[1], block) -
        block_counts_.begin());
  }

 private:
  std::span<const StateNumber> block_counts_;
  unsigned shift_;
  Buffer<std::uint32_t> first_rounds_;  ///< The birth round of every 2^shift_-th block.
};

}  // namespace

StateMap::StateMap(const RefineContext& context, const Partition& partition)
    : output_states(partition.size(), kNoState),
      writers_(std::in_place, DatasetWriter(context.shard.store, Retention::kResult),
               DatasetWriter(context.certificate_store, Retention::kScratch)) {
  const Shard& shard = context.shard;
  const BlockLayout layout(shard.shape.state_count, shard.placement.get_shares());
  const std::vector<Slice> slices = plan_slices(context);
  const Bitmap is_representative = find_representatives(shard, layout, partition, slices);
  const auto for_each_representative = [&](const Chunk& chunk, auto visit) {
    is_representative.for_each_set_bit(chunk.first_index, chunk.first_index + chunk.state_count,
                                       [&](std::size_t index) { visit(LocalIndex(index)); });
  };
  Buffer<StateId> counts(shard.chunks.size(), 0);
  for (std::size_t chunk = 0; chunk < counts.size(); ++chunk) {
    for_each_representative(shard.chunks[chunk], [&](LocalIndex) { ++counts[chunk]; });
  }
  ChunkScan scan = scan_chunks(shard, std::move(counts), std::plus<>());
  first_output_states = std::move(scan.prefixes);
  for (std::size_t chunk = 0; chunk < shard.chunks.size(); ++chunk) {
    StateId output_state = first_output_states[chunk];
    for_each_representative(shard.chunks[chunk],
                            [&](LocalIndex index) { output_states[index] = output_state++; });
  }
  auto& [map_writer, lineage_writer] = *writers_;
  const BirthRounds birth_rounds(context.checkpoint.block_counts);
  const Buffer<StateId> block_map = map_blocks(shard, layout, partition, slices, output_states);
  Buffer<Lineage> lineages;
  for (const Slice& slice : slices) {
    const Buffer<StateId> answers = look_up_values<StateId>(
        shard.communicator, block_map, list_needed_blocks(partition, slice, output_states),
        [&](StateId block) { return layout.locate_block(BlockId(block)); });
    for (const Chunk& chunk : slice.chunks) {
      lineages.clear();
      for_each_representative(chunk, [&](LocalIndex index) {
        const BlockId block = partition[index].block;
        lineages.push_back(block == kRootBlock
                               ? Lineage{}
                               : Lineage{answers[index - slice.begin], birth_rounds.find_round(block)});
      });
      if (!lineages.empty())
        lineage_writer.add_piece(first_output_states[chunk.first_index >> shard.chunk_bits], lineages.size(),
                                 encode_records(lineages));
      for (LocalIndex index = chunk.first_index; index < chunk.first_index + chunk.state_count; ++index) {
        if (output_states[index] == kNoState && partition[index].block != kNoBlock)
          output_states[index] = answers[index - slice.begin];
      }
      map_writer.add_piece(
          chunk.first_state, chunk.state_count,
          encode_records(std::span(output_states).subspan(chunk.first_index, chunk.state_count)));
    }
  }
  map_writer.flush_segment();
  lineage_writer.flush_segment();

  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  const StateId start_state = exchange_summaries(
      shard.communicator, {start.rank == shard.rank ? output_states[start.index] : 0})[start.rank][0];
  context.checkpoint.quotient.output.shape = {scan.total, shard.shape.symbol_count, start_state};
}

StateMap::StateMap(const RefineContext& context)
    : output_states(read_column<StateId>(context.shard, context.checkpoint.quotient.state_map)) {
  Buffer<StateId> end_states;
  for (const Chunk& chunk : context.shard.chunks) {
    StateId end_state = 0;
    // kNoState + 1 wraps to 0.
    for (const StateId state : std::span(output_states).subspan(chunk.first_index, chunk.state_count))
      end_state = std::max(end_state, state + 1);
    end_states.push_back(end_state);
  }
  first_output_states = scan_chunks(context.shard, std::move(end_states), std::ranges::max).prefixes;
}

void StateMap::commit_writes(const RefineContext& context) {
  if (!writers_) return;
  collect_segments(context.shard, writers_->first, context.checkpoint.quotient.state_map);
  collect_segments(context.shard, writers_->second, context.checkpoint.quotient.lineage);
  writers_.reset();
  context.checkpoint.progress.phase = Phase::kOutput;
  context.commit_checkpoint();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
