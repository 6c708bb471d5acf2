// A request has sections of local indexes. A reply has the positions, and an announcement the retained
// states and the ChunkCounts.
#include "refine/sweep_split/block_numbers.h"

#include "refine/paths/ranked_bitmap.h"
#include "refine/split/sections.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct ChunkCount {
  std::uint32_t chunk;
  std::uint32_t candidate_count;
};

}  // namespace

void BlockNumbers::add_candidates(std::span<const SweepSubblock> subblocks) {
  Outbox<std::uint32_t> indexes(shard_.rank_count);
  for (const SweepSubblock& subblock : subblocks) {
    if (subblock.child_index != 0)
      indexes[subblock.source].push_back(shard_.placement.locate_state(subblock.first_state).index);
  }
  for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
    request_counts_[rank] += indexes[rank].size();
    if (!indexes[rank].empty()) codec_.append_records<std::uint32_t>(requests_[rank], rank, indexes[rank]);
  }
}

void BlockNumbers::append_requests(std::span<Bytes> messages) {
  for (Rank rank = 0; rank < shard_.rank_count; ++rank)
    append_sized_bytes(messages[rank], std::exchange(requests_[rank], {}));
}

Bytes BlockNumbers::answer_requests(std::span<ByteReader> requests, std::span<const PackedId> retained_states,
                                    std::span<Bytes> replies) const {
  Outbox<std::uint32_t> indexes(shard_.rank_count);
  Bitmap is_candidate(shard_.local_state_count);
  for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
    for (ByteReader reader(read_optional_bytes(requests[rank])); !reader.get_remaining().empty();)
      codec_.read_records(reader, rank, indexes[rank]);
    for (const std::uint32_t index : indexes[rank]) {
      if (index >= shard_.local_state_count)
        throw CorruptDataError("a new block has a state beyond the shard");
      is_candidate.set_bit(index);
    }
  }
  const RankedBitmap candidates(std::move(is_candidate), shard_.local_state_count);
  Buffer<std::uint32_t> first_ranks;
  Buffer<ChunkCount> counts;
  for (const Chunk& chunk : shard_.chunks) {
    first_ranks.push_back(candidates.get_rank(chunk.first_index));
    const std::uint32_t count =
        candidates.get_rank(chunk.first_index + chunk.state_count) - first_ranks.back();
    if (count != 0) counts.push_back({narrow_cast(chunk.first_state >> shard_.chunk_bits), count});
  }
  for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
    Buffer<std::uint32_t> positions = std::move(indexes[rank]);
    for (std::uint32_t& index : positions)
      index = candidates.get_rank(index) - first_ranks[index >> shard_.chunk_bits];
    codec_.append_records<std::uint32_t>(replies[rank], rank, positions);
  }
  Bytes announcement;
  append_section(announcement, retained_states);
  append_section(announcement, counts);
  return announcement;
}

StateCount BlockNumbers::read_replies(std::span<ByteReader> replies, std::span<const Bytes> announcements,
                                      BlockId next_block) {
  Buffer<PackedId> retained_states;
  Buffer<ChunkCount> counts;
  Buffer<PackedId> rank_states;
  Buffer<ChunkCount> rank_counts;
  positions_.resize(shard_.rank_count);
  for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
    ByteReader announcement(announcements[rank]);
    read_section(announcement, rank_states);
    read_section(announcement, rank_counts);
    retained_states.append(rank_states);
    counts.append(rank_counts);
    codec_.read_records(replies[rank], rank, positions_[rank]);
    if (positions_[rank].size() != request_counts_[rank])
      throw CorruptDataError("a rank has numbered other blocks than those requested");
    next_positions_.push_back(positions_[rank].data());
  }
  retained_states_ = std::move(retained_states).reinterpret_as<StateId>();
  sort_keys(std::span(retained_states_));

  const std::uint32_t chunk_count = shard_.placement.get_chunk_count();
  chunks_.assign(std::size_t{chunk_count} + 1, {0, 0});
  const auto get_chunk = [&](StateId chunk) -> ChunkStart& {
    if (chunk >= chunk_count) throw CorruptDataError("a new block has a state beyond the automaton");
    return chunks_[chunk];
  };
  for (const auto [chunk, count] : counts) get_chunk(chunk).first_block = count;
  for (const StateId state : retained_states_) ++get_chunk(state >> shard_.chunk_bits).first_retained;
  ChunkStart next{next_block, 0};
  for (ChunkStart& chunk : chunks_) {
    const auto [candidate_count, retained_count] = std::exchange(chunk, next);
    next.first_block += candidate_count - retained_count;
    next.first_retained += retained_count;
  }
  return next.first_block - next_block;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
