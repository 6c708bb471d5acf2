#include "refine/output/representatives.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The smallest member that a rank has of a block. A chunk has one owner, so the lowest chunk decides.
struct Proposal {
  LocalIndex slot;
  std::uint32_t chunk_index;  ///< In the Shard::chunks of the sender.
};

/// Returns 1 for each of `proposals` that has the lowest chunk of its slot, and otherwise 0.
Outbox<std::uint32_t> decide_proposals(const ChunkTable& chunk_table, std::size_t slot_count,
                                       Outbox<Proposal> proposals) {
  Buffer<std::uint32_t> lowest_chunks(slot_count, UINT32_MAX);
  for (Rank rank = 0; rank < proposals.size(); ++rank) {
    const std::span<const std::uint32_t> chunks = chunk_table.get_chunks(rank);
    for (const auto [slot, chunk_index] : proposals[rank])
      lowest_chunks[slot] = std::min(lowest_chunks[slot], chunks[chunk_index]);
  }
  Outbox<std::uint32_t> decisions;
  for (Rank rank = 0; rank < proposals.size(); ++rank) {
    const std::span<const std::uint32_t> chunks = chunk_table.get_chunks(rank);
    const Buffer<Proposal> message = std::move(proposals[rank]);
    std::ranges::transform(message, decisions.emplace_back(message.size()).begin(), [&](Proposal proposal) {
      return lowest_chunks[proposal.slot] == chunks[proposal.chunk_index];
    });
  }
  return decisions;
}

}  // namespace

void mark_representatives(const Shard& shard, const ChunkTable& chunk_table, const BlockOwners& owners,
                          std::span<const BlockKey> members, Bitmap& is_representative) {
  Outbox<Proposal> proposals(shard.rank_count);
  for_each_block(members, [&](BlockKey key) {
    const StateLocation owner = owners.locate_block(key.get_high());
    proposals[owner.rank].push_back({owner.index, key.get_low() >> shard.chunk_bits});
  });
  Outbox<std::uint32_t> decisions =
      decide_proposals(chunk_table, owners.get_slot_count(shard.rank),
                       exchange_records(shard.communicator, proposals).messages);
  decisions = exchange_records(shard.communicator, decisions).messages;
  Buffer<std::size_t> read_counts(shard.rank_count, 0);
  for_each_block(members, [&](BlockKey key) {
    const Rank owner = owners.locate_block(key.get_high()).rank;
    is_representative.get_word(key.get_low() / Bitmap::kWordBits) |=
        std::uint64_t{decisions[owner][read_counts[owner]++]} << key.get_low() % Bitmap::kWordBits;
  });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
