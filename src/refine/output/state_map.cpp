#include "refine/output/state_map.h"

#include "base/record_codec.h"
#include "refine/output/birth_rounds.h"
#include "refine/output/block_directory.h"
#include "refine/output/representatives.h"
#include "shard/chunk_scan.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Cuts the blocks into ranges whose exchanges fit a batch. Equal on all ranks.
std::vector<BlockOwners> plan_slices(const RefineContext& context) {
  // A smaller slice saves little beside the keys.
  constexpr std::uint64_t kMaxSliceCount = 16;
  const Placement& placement = context.shard.placement;
  const std::uint64_t state_count = std::uint64_t{placement.get_max_owned_count()}
                                    << placement.get_chunk_bits();
  const std::uint64_t slice_count =
      std::min(state_count / context.options.batch_record_count + 1, kMaxSliceCount);
  const std::uint64_t block_count = context.checkpoint.progress.block_count;
  std::vector<BlockOwners> slices;
  for (std::uint64_t slice = 0; slice < slice_count; ++slice) {
    slices.emplace_back(placement.get_shares(), BlockRange{to_id(block_count * slice / slice_count),
                                                           to_id(block_count * (slice + 1) / slice_count)});
  }
  return slices;
}

/// Collective.
Bitmap find_representatives(const Shard& shard, const ChunkTable& chunk_table,
                            std::span<const BlockOwners> slices, const Partition& partition) {
  Bitmap is_representative(partition.size());
  Buffer<BlockKey> members(partition.size());
  BlockKey* end = members.data();
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const StateBlock member = partition[index];
    const auto is_reachable = static_cast<std::uint64_t>(member.block != kNoBlock);
    const auto is_shared = is_reachable & static_cast<std::uint64_t>(can_split(member.size_class));
    *end = {member.block, index};
    end += is_shared;
    is_representative.get_word(index / Bitmap::kWordBits) |= (is_reachable - is_shared)
                                                             << index % Bitmap::kWordBits;
  }
  members.resize(end - members.data());
  sort_keys(members);
  for (const BlockOwners& owners : slices)
    mark_representatives(shard, chunk_table, owners, select_keys(members, owners.get_blocks()),
                         is_representative);
  return is_representative;
}

/// A representative requests its parent, and any other state its own block. Appends the birth round of each
/// representative to `birth_rounds`.
DirectoryKeys make_directory_keys(const RefineContext& context, Partition partition,
                                  const Bitmap& is_representative, bool has_foreign_records,
                                  Buffer<std::uint32_t>& birth_rounds) {
  const Shard& shard = context.shard;
  const BirthRounds round_index(context.checkpoint.block_counts);
  const bool has_records = !context.checkpoint.quotient.rules.empty();
  DirectoryKeys keys{.is_published = Bitmap(partition.size())};
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank) keys.start_block = partition[start.index].block;
  std::size_t representative_count = 0;
  for (std::size_t word = 0; word * Bitmap::kWordBits < partition.size(); ++word)
    representative_count += std::popcount(is_representative.get_word(word));
  birth_rounds.reserve(representative_count);
  keys.representatives.resize(representative_count);
  BlockKey* end = keys.representatives.data();
  for (const Chunk& chunk : shard.chunks) {
    LocalIndex packed_index = chunk.first_index;
    is_representative.for_each_set_bit(
        chunk.first_index, chunk.first_index + chunk.state_count, [&](std::size_t index) {
          const StateBlock member = partition[LocalIndex(index)];
          // A leaf has no other member and no child, and its own rank has added its records.
          const auto is_published =
              static_cast<std::uint64_t>(member.size_class != SizeClass::kLeaf) |
              static_cast<std::uint64_t>(has_foreign_records || member.block == keys.start_block);
          keys.is_published.get_word(packed_index / Bitmap::kWordBits) |= is_published
                                                                          << packed_index % Bitmap::kWordBits;
          *end = {member.block, packed_index};
          end += has_records ? 1 : is_published;
          birth_rounds.push_back(round_index.find_round(member.block));
          ++packed_index;
        });
    keys.representative_counts.push_back(packed_index - chunk.first_index);
  }
  keys.representatives.resize(end - keys.representatives.data());

  // Requests for kNoBlock lie outside all slices.
  keys.requests.resize(partition.size());
  for (LocalIndex index{}; index < partition.size(); ++index) {
    const StateBlock member = partition[index];
    keys.requests[index] = {
        BlockId(select_value<StateId>(is_representative.test_bit(index), member.parent_block, member.block)),
        index};
  }
  partition = {};
  sort_keys(keys.representatives);
  sort_keys(keys.requests);
  return keys;
}

/// No state is open after the last round that split a block.
std::uint32_t find_last_birth_round(const Checkpoint& checkpoint) {
  const std::vector<StateNumber>& counts = checkpoint.block_counts;
  return narrow_cast(std::ranges::lower_bound(counts, counts.back()) - counts.begin());
}

}  // namespace

StateMap::StateMap(const RefineContext& context, Partition partition, BlockRecords records)
    : writers_(Writers{{context.shard.store, Retention::kResult},
                       {context.certificate_store, Retention::kScratch},
                       {context.certificate_store, Retention::kScratch}}) {
  const Shard& shard = context.shard;
  const ChunkTable chunk_table(shard);
  const std::vector<BlockOwners> slices = plan_slices(context);
  const Bitmap is_representative = find_representatives(shard, chunk_table, slices, partition);
  Buffer<std::uint32_t> birth_rounds;
  DirectoryKeys keys = make_directory_keys(context, std::move(partition), is_representative,
                                           records.has_foreign_records, birth_rounds);
  RecordRouter router(shard, std::move(records), find_last_birth_round(context.checkpoint));
  {  // The keys take more memory than the pieces.
    BlockDirectory directory(shard, chunk_table, std::move(keys));
    output_states.assign(shard.local_state_count, kNoState);
    for (const BlockOwners& owners : slices) directory.look_up_blocks(owners, router, output_states);
    for (const std::uint32_t chunk : chunk_table.get_chunks(shard.rank))
      first_output_states.push_back(directory.get_first_output_states()[chunk]);
    context.checkpoint.quotient.output.shape = {directory.get_first_output_states().back(),
                                                shard.shape.symbol_count, directory.get_start_state()};
  }
  number_representatives(shard, is_representative, birth_rounds);
  for (std::size_t index = 0; index < shard.chunks.size(); ++index)
    unwritten_pieces_[index].records = router.take_piece(index);
}

void StateMap::number_representatives(const Shard& shard, const Bitmap& is_representative,
                                      std::span<const std::uint32_t> birth_rounds) {
  Buffer<Lineage> lineages;
  for (const Chunk& chunk : shard.chunks) {
    const StateId first_output_state = first_output_states[unwritten_pieces_.size()];
    lineages.clear();
    is_representative.for_each_set_bit(
        chunk.first_index, chunk.first_index + chunk.state_count, [&](std::size_t index) {
          const StateId parent =
              std::exchange(output_states[index], to_id(first_output_state + lineages.size()));
          lineages.push_back({parent, birth_rounds[lineages.size()]});
        });
    birth_rounds = birth_rounds.subspan(lineages.size());
    unwritten_pieces_.push_back({lineages});
  }
}

void StateMap::start_writes(const RefineContext& context) {
  if (!writers_) return;
  const bool has_records = !context.checkpoint.quotient.rules.empty();
  for (std::size_t index = 0; index < context.shard.chunks.size(); ++index) {
    const Chunk& chunk = context.shard.chunks[index];
    writers_->state_map.add_piece(
        chunk.first_state, chunk.state_count,
        encode_records(std::span(output_states).subspan(chunk.first_index, chunk.state_count),
                       RecordCoding::kStable));
    const auto [lineages, records] = std::exchange(unwritten_pieces_[index], {});
    if (lineages.empty()) continue;
    writers_->lineage.add_piece(first_output_states[index], lineages.size(), encode_records(lineages));
    if (has_records) writers_->records.add_piece(first_output_states[index], lineages.size(), records);
  }
  writers_->state_map.flush_segment();
  writers_->lineage.flush_segment();
  writers_->records.flush_segment();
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
  Quotient& quotient = context.checkpoint.quotient;
  collect_segments(context.shard, std::array{&writers_->state_map, &writers_->lineage, &writers_->records},
                   std::array{&quotient.state_map, &quotient.lineage, &quotient.records});
  writers_.reset();
  context.checkpoint.progress.phase = Phase::kOutput;
  context.commit_checkpoint();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
