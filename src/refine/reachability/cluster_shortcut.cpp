#include "refine/reachability/cluster_shortcut.h"

#include "refine/reachability/state_clusters.h"

namespace dfamin {
namespace {

constexpr std::size_t kRecordHeaderSize = 2;

}  // namespace

ClusterShortcut::ClusterShortcut(const RefineContext& context, DepthSearch& search)
    : search_(search),
      replica_ranks_(assign_clusters_to_ranks(context, search)),
      cache_(context.shard.shape.state_count) {
  const Shard& shard = context.shard;
  const auto is_covered = [&](LocalIndex reference) { return search.is_visited(reference); };
  Outbox<StateId> outbox(shard.rank_count);
  for (LocalIndex index{};;) {
    for (std::size_t word_count = 0;
         index < replica_ranks_.size() && word_count < context.options.batch_record_count; ++index) {
      if (replica_ranks_[index] == kNoRank) continue;
      const std::span<const StateId> targets = search.get_edges().get_targets(index, is_covered);
      Buffer<StateId>& records = outbox[replica_ranks_[index]];
      records.push_back(shard.get_state(index));
      records.push_back(targets.size());
      records.append(targets);
      word_count += kRecordHeaderSize + targets.size();
    }
    Delivery<StateId> delivery =
        exchange_records(shard.communicator, outbox, {.summary = {index < replica_ranks_.size() ? 1U : 0U}});
    for (Buffer<StateId>& records : delivery.messages) {
      for (const StateId* record = records.begin(); record != records.end();
           record += kRecordHeaderSize + record[1])
        records_.emplace(record[0], record);
      record_buffers_.push_back(std::move(records));
    }
    if (sum_summaries(delivery.summaries, 0) == 0) return;
  }
}

void ClusterShortcut::visit_descendants(StateId state, std::uint32_t depth) {
  if (search_.allows_depth(depth + records_.size())) visit_replica(state, depth);
}

bool ClusterShortcut::visit_replica(StateId state, std::uint32_t depth) {
  const auto replica = records_.find(state);
  if (replica == records_.end()) return false;
  if (replica->second != nullptr) queue_.push_back({std::exchange(replica->second, nullptr), depth});
  return true;
}

// One breadth-first search from all states of the step keeps the depths near the distances.
void ClusterShortcut::finish_step() {
  constexpr std::size_t kPrefetchDistance = 4;
  Buffer<StateId> external_targets;
  for (std::size_t head = 0; head < queue_.size(); ++head) {
    if (head + kPrefetchDistance < queue_.size()) __builtin_prefetch(queue_[head + kPrefetchDistance].record);
    const auto [record, depth] = queue_[head];
    external_targets.clear();
    for (const StateId target : cache_.insert_offers({record + kRecordHeaderSize, record[1]}, 0, record[0])) {
      if (!visit_replica(target, depth + 1)) external_targets.push_back(target);
    }
    search_.expand_replica(record[0], depth, external_targets);
  }
  queue_ = {};
}

}  // namespace dfamin
