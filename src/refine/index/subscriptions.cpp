#include "refine/index/subscriptions.h"

#include "refine/sort.h"

namespace dfamin {
namespace {

std::uint32_t add_degrees(std::uint64_t left, std::uint64_t right) {
  return std::min<std::uint64_t>(left + right, UINT32_MAX);
}

/// Combines the results of several calls of EdgeIndex::list_targets.
void merge_targets(Buffer<std::uint64_t>& targets) {
  sort_keys(targets);
  std::size_t count = 0;
  for (const std::uint64_t target : targets) {
    const bool is_repeated = count != 0 && get_high(targets[count - 1]) == get_high(target);
    const std::uint32_t degree = is_repeated ? get_low(targets[--count]) : 0;
    targets[count++] = pack_pair(get_high(target), add_degrees(degree, get_low(target)));
  }
  targets.resize(count);
}

}  // namespace

Subscriptions::Subscriptions(const Shard& shard, std::span<const EdgeIndex> indexes,
                             std::uint32_t batch_record_count)
    : in_degrees_(shard.local_state_count, 0) {
  std::uint64_t entry_count = 0;
  for (const EdgeIndex& index : indexes) entry_count += index.get_entry_count();
  const std::uint64_t entries_per_chunk =
      all_reduce_value(shard.communicator, entry_count) / shard.placement.get_chunk_count() + 1;

  if (shard.rank_count == 1)
    lists_.push_back({1, {0}});
  else
    lists_.reserve(shard.local_state_count);
  Outbox<Request> outbox(shard.rank_count);
  Buffer<std::uint64_t> targets;
  StateId first_target = 0;
  for (const ChunkBatch& batch :
       plan_batches(shard, 0, 2 * std::uint64_t{batch_record_count} / entries_per_chunk)) {
    const auto end_target = static_cast<StateId>(
        std::min<std::uint64_t>(std::uint64_t{batch.end_chunk} << shard.chunk_bits, shard.shape.state_count));
    shard.report_step({"exchanging targets", first_target, shard.shape.state_count});
    targets.clear();
    for (const EdgeIndex& index : indexes) index.list_targets(first_target, end_target, targets);
    if (indexes.size() > 1) merge_targets(targets);
    for (const std::uint64_t target : targets) {
      const StateLocation owner = shard.placement.locate_state(get_high(target));
      outbox[owner.rank].push_back({owner.index, get_low(target)});
    }
    const Delivery<Request> requests = exchange_records(shard.communicator, outbox);
    add_in_degrees(requests.messages);
    StateId state_count = 0;
    for (const Chunk& chunk : batch.owned_chunks) state_count += chunk.state_count;
    if (shard.rank_count > 1) append_states(state_count, requests.messages);
    first_target = end_target;
  }
}

void Subscriptions::add_in_degrees(std::span<const Buffer<Request>> requests) {
  for (const Buffer<Request>& message : requests) {
    for (const auto [index, in_degree] : message)
      in_degrees_[index] = add_degrees(in_degrees_[index], in_degree);
  }
}

/// A counting sort of `requests`, which name only the next `state_count` states.
void Subscriptions::append_states(StateId state_count, std::span<const Buffer<Request>> requests) {
  const std::size_t first_index = lists_.size();
  Buffer<CompactRank> counts(state_count, 0);
  for (const Buffer<Request>& request : requests) {
    for (const auto [index, in_degree] : request) ++counts[index - first_index];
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
    for (const auto [index, in_degree] : requests[rank]) {
      List& list = lists_[index];
      (list.is_inline() ? list.ranks.data()
                        : &long_lists_[list.get_offset()])[--counts[index - first_index]] = rank;
    }
  }
}

Subscriptions build_subscriptions(const RefineContext& context, std::span<EdgeIndex> indexes) {
  for (EdgeIndex& edges : indexes) edges.build_entries(context.shard, context.input);
  return {context.shard, indexes, context.options.batch_record_count};
}

}  // namespace dfamin
