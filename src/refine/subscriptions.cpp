#include "refine/subscriptions.h"

#include "refine/sort.h"

namespace dfamin {

Subscriptions::Subscriptions(const Shard& shard, std::span<const EdgeIndex> indexes,
                             std::uint32_t batch_record_count) {
  if (shard.rank_count == 1) {
    subscribers_.push_back(0);
    return;
  }
  std::uint64_t entry_count = 0;
  for (const EdgeIndex& index : indexes) entry_count += index.get_entry_count();
  const std::uint64_t entries_per_chunk =
      all_reduce_value(shard.communicator, entry_count) / shard.placement.get_chunk_count() + 1;

  offsets_.reserve(std::size_t{shard.local_state_count} + 1);
  offsets_.push_back(0);
  Outbox<LocalIndex> outbox(shard.rank_count);
  Buffer<StateId> targets;
  StateId first_target = 0;
  for (const ChunkBatch& batch :
       plan_batches(shard, 0, 2 * std::uint64_t{batch_record_count} / entries_per_chunk)) {
    const auto end_target = static_cast<StateId>(
        std::min<std::uint64_t>(std::uint64_t{batch.end_chunk} << shard.chunk_bits, shard.shape.state_count));
    targets.clear();
    for (const EdgeIndex& index : indexes) index.list_targets(first_target, end_target, targets);
    if (indexes.size() > 1) sort_distinct_keys(targets);
    for (const StateId target : targets) {
      const StateLocation owner = shard.placement.locate_state(target);
      outbox[owner.rank].push_back(owner.index);
    }
    LocalIndex state_count = 0;
    for (const Chunk& chunk : batch.owned_chunks) state_count += chunk.state_count;
    append_states(state_count, exchange_records(shard.communicator, outbox).messages);
    first_target = end_target;
  }
}

/// A counting sort of `requests`, which name only the next `state_count` states.
void Subscriptions::append_states(LocalIndex state_count, std::span<const Buffer<LocalIndex>> requests) {
  const std::size_t old_size = offsets_.size();
  offsets_.resize(old_size + state_count);
  const std::span<std::uint64_t> new_offsets = std::span(offsets_).subspan(old_size);
  std::ranges::fill(new_offsets, 0);
  for (const Buffer<LocalIndex>& request : requests) {
    for (const LocalIndex index : request) ++offsets_[index + 1];
  }
  std::uint64_t total = subscribers_.size();
  for (std::uint64_t& offset : new_offsets) total += std::exchange(offset, total);
  subscribers_.resize(total);
  for (std::size_t rank = 0; rank < requests.size(); ++rank) {
    for (const LocalIndex index : requests[rank]) subscribers_[offsets_[index + 1]++] = rank;
  }
}

}  // namespace dfamin
