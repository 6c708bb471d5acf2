#include "refine/index/subscriptions.h"

#include "refine/sort.h"

namespace dfamin {

Subscriptions::Subscriptions(const Shard& shard, std::span<const EdgeIndex> indexes,
                             std::uint32_t batch_record_count) {
  if (shard.rank_count == 1) {
    lists_.push_back({1, {0}});
    return;
  }
  std::uint64_t entry_count = 0;
  for (const EdgeIndex& index : indexes) entry_count += index.get_entry_count();
  const std::uint64_t entries_per_chunk =
      all_reduce_value(shard.communicator, entry_count) / shard.placement.get_chunk_count() + 1;

  lists_.reserve(shard.local_state_count);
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
    StateId state_count = 0;
    for (const Chunk& chunk : batch.owned_chunks) state_count += chunk.state_count;
    append_states(state_count, exchange_records(shard.communicator, outbox).messages);
    first_target = end_target;
  }
}

/// A counting sort of `requests`, which name only the next `state_count` states.
void Subscriptions::append_states(StateId state_count, std::span<const Buffer<LocalIndex>> requests) {
  const std::size_t first_index = lists_.size();
  Buffer<CompactRank> counts(state_count, 0);
  for (const Buffer<LocalIndex>& request : requests) {
    for (const LocalIndex index : request) ++counts[index - first_index];
  }
  std::uint64_t offset = long_lists_.size();
  for (const CompactRank count : counts) {
    List list{count, {}};
    list.set_offset(offset);
    offset += select_value<std::uint64_t>(list.is_inline(), 0, count);
    lists_.push_back(list);
  }
  long_lists_.resize(offset);
  for (std::size_t rank = requests.size(); rank-- > 0;) {
    for (const LocalIndex index : requests[rank]) {
      List& list = lists_[index];
      (list.is_inline() ? list.ranks.data()
                        : &long_lists_[list.get_offset()])[--counts[index - first_index]] = rank;
    }
  }
}

}  // namespace dfamin
