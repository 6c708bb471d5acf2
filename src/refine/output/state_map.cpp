#include "refine/output/state_map.h"

#include "base/record_codec.h"
#include "refine/bitmap.h"
#include "refine/block_layout.h"
#include "refine/output/chunk_scan.h"
#include "refine/recent_states.h"
#include "shard/lookup.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

/// A distributed array with one value per block: the minimum of those that any rank has proposed.
class BlockMinima {
 public:
  explicit BlockMinima(const Shard& shard)
      : shard_(shard),
        layout_(shard.shape.state_count, shard.rank_count),
        values_(layout_.get_slot_count(shard.rank), kNoState),
        outbox_(shard.rank_count) {}

  void propose_value(BlockId block, StateId value) {
    const StateLocation owner = layout_.locate_block(block);
    outbox_[owner.rank].push_back({owner.index, value});
  }

  /// Collective.
  Buffer<StateId> look_up_minima(std::span<const BlockId> blocks) {
    for (const Buffer<Proposal>& message : exchange_records(shard_.communicator, outbox_).messages) {
      for (const Proposal& proposal : message)
        values_[proposal.slot] = std::min(values_[proposal.slot], proposal.value);
    }
    return look_up_values<StateId>(shard_.communicator, values_, get_integers(blocks),
                                   [&](StateId block) { return layout_.locate_block(BlockId(block)); });
  }

 private:
  struct Proposal {
    LocalIndex slot;
    StateId value;
  };

  const Shard& shard_;
  BlockLayout layout_;
  Buffer<StateId> values_;
  Outbox<Proposal> outbox_;
};

/// Returns the states that are the smallest member of their block.
Bitmap find_representatives(const Shard& shard, const Partition& partition) {
  Bitmap is_representative(partition.size());
  BlockMinima smallest_members(shard);
  RecentStates seen_blocks(shard.shape.state_count);
  Buffer<LocalIndex> candidates;
  Buffer<BlockId> blocks;
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const Member& member = partition[index];
    if (member.block == kNoBlock) continue;
    if (!can_split(member.size_class)) {
      is_representative.set_bit(index);
    } else if (seen_blocks.insert_state(member.block)) {
      smallest_members.propose_value(member.block, shard.get_state(index));
      candidates.push_back(index);
      blocks.push_back(member.block);
    }
  }
  const Buffer<StateId> minima = smallest_members.look_up_minima(blocks);
  for (std::size_t candidate = 0; candidate < candidates.size(); ++candidate) {
    if (minima[candidate] == shard.get_state(candidates[candidate]))
      is_representative.set_bit(candidates[candidate]);
  }
  return is_representative;
}

/// Finds the birth round of a block in constant expected time.
class BirthRounds {
 public:
  explicit BirthRounds(std::span<const StateId> block_counts)
      : block_counts_(block_counts), shift_(std::bit_width(block_counts.back() / (4 * block_counts.size()))) {
    for (std::uint64_t slot = 0; slot <= (std::uint64_t{block_counts.back()} >> shift_) + 1; ++slot) {
      first_rounds_.push_back(std::ranges::upper_bound(block_counts, slot << shift_) - block_counts.begin());
    }
  }

  std::uint32_t find_round(BlockId block) const {
    const std::uint32_t* slot = &first_rounds_[block >> shift_];
    return std::upper_bound(block_counts_.begin() + slot[0], block_counts_.begin() + slot[1], block) -
           block_counts_.begin();
  }

 private:
  std::span<const StateId> block_counts_;
  unsigned shift_;
  Buffer<std::uint32_t> first_rounds_;  ///< The birth round of every 2^shift_-th block.
};

}  // namespace

Buffer<StateId> write_state_map(const RefineContext& context, const Partition& partition) {
  const Shard& shard = context.shard;
  const Bitmap is_representative = find_representatives(shard, partition);
  const auto for_each_representative = [&](const Chunk& chunk, auto visit) {
    is_representative.for_each_set_bit(chunk.first_index, chunk.first_index + chunk.state_count,
                                       [&](std::size_t index) { visit(LocalIndex(index)); });
  };
  Buffer<StateId> counts(shard.chunks.size(), 0);
  for (std::size_t chunk = 0; chunk < counts.size(); ++chunk) {
    for_each_representative(shard.chunks[chunk], [&](LocalIndex) { ++counts[chunk]; });
  }
  const ChunkScan scan = scan_chunks(shard, std::move(counts), std::plus<>());

  Buffer<StateId> state_map(partition.size(), kNoState);
  BlockMinima output_states(shard);
  for (std::size_t chunk = 0; chunk < shard.chunks.size(); ++chunk) {
    StateId output_state = scan.prefixes[chunk];
    for_each_representative(shard.chunks[chunk], [&](LocalIndex index) {
      // A leaf has no other member and no child, so no state looks it up.
      if (partition[index].size_class != SizeClass::kLeaf)
        output_states.propose_value(partition[index].block, output_state);
      state_map[index] = output_state++;
    });
  }

  // A representative looks up its parent block, and any other state its own. The root and unreachable
  // states need nothing, and look up the root.
  Buffer<BlockId> blocks(partition.size());
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const BlockId block =
        is_representative.test_bit(index) ? partition[index].parent_block : partition[index].block;
    blocks[index] = block == kNoBlock ? kRootBlock : block;
  }
  const Buffer<StateId> answers = output_states.look_up_minima(blocks);
  for (LocalIndex index{}; index < partition.size(); ++index) {
    if (state_map[index] == kNoState && partition[index].block != kNoBlock) state_map[index] = answers[index];
  }

  const BirthRounds birth_rounds(context.checkpoint.block_counts);
  DatasetWriter lineage_writer(shard.store, Retention::kScratch);
  Buffer<Lineage> lineages;
  for (std::size_t chunk = 0; chunk < shard.chunks.size(); ++chunk) {
    lineages.clear();
    for_each_representative(shard.chunks[chunk], [&](LocalIndex index) {
      const BlockId block = partition[index].block;
      lineages.push_back(block == 0 ? Lineage{} : Lineage{answers[index], birth_rounds.find_round(block)});
    });
    if (lineages.empty()) continue;
    lineage_writer.add_piece(scan.prefixes[chunk], lineages.size(), encode_records(lineages));
  }
  lineage_writer.flush_segment();

  Quotient& quotient = context.checkpoint.quotient;
  quotient.state_map = write_column<StateId>(shard, state_map, Retention::kResult);
  collect_segments(shard, lineage_writer, quotient.lineage);
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  const StateId start_state = all_reduce_value(
      shard.communicator, start.rank == shard.rank ? state_map[start.index] : kNoState, std::ranges::min);
  quotient.output.shape = {scan.total, shard.shape.symbol_count, start_state};
  context.checkpoint.progress.phase = Phase::kOutput;
  context.commit_checkpoint();
  return state_map;
}

}  // namespace dfamin
