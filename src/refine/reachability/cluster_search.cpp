#include "refine/reachability/cluster_search.h"

namespace dfamin {
namespace {

constexpr unsigned kMaxIdleCallCount = 64;
constexpr std::size_t kRecordHeaderSize = 2;

struct VisitedState {
  StateId state;
  std::uint32_t depth;
};

std::span<const StateId> get_record_targets(const StateId* record) {
  return {record + kRecordHeaderSize, record[1]};
}

}  // namespace

ClusterSearch::ClusterSearch(const RefineContext& context, LocalSearch& search, Buffer<Rank> replica_ranks)
    : shard_(context.shard),
      search_(search),
      replica_ranks_(std::move(replica_ranks)),
      first_unsent_(search.state.expanded_count) {
  Outbox<StateId> outbox(shard_.rank_count);
  for (LocalIndex index{};;) {
    for (std::size_t word_count = 0;
         index < replica_ranks_.size() && word_count < context.options.batch_record_count; ++index) {
      if (replica_ranks_[index] == kNoRank) continue;
      const std::span<const StateId> targets = search.list_unknown_targets(index);
      Buffer<StateId>& records = outbox[replica_ranks_[index]];
      records.push_back(shard_.get_state(index));
      records.push_back(targets.size());
      records.append(targets);
      word_count += kRecordHeaderSize + targets.size();
    }
    Delivery<StateId> delivery =
        exchange_records(shard_.communicator, outbox, {.summary = {index < replica_ranks_.size() ? 1U : 0U}});
    for (Buffer<StateId>& records : delivery.messages) receive_records(std::move(records));
    if (sum_summaries(delivery.summaries, 0) == 0) return;
  }
}

void ClusterSearch::receive_records(Buffer<StateId> records) {
  for (const StateId* record = records.begin(); record != records.end();
       record += kRecordHeaderSize + record[1]) {
    records_.emplace(record[0], record);
  }
  record_buffers_.push_back(std::move(records));
}

bool ClusterSearch::search_from_new_states() {
  if (!receive_new_states()) return ++idle_call_count_ < kMaxIdleCallCount;
  idle_call_count_ = 0;
  const std::size_t known_count = queue_.size();
  expand_replicas();

  Outbox<Arrival> outbox(shard_.rank_count);
  for (const auto [record, depth] : std::span(queue_).subspan(known_count)) {
    const StateLocation owner = shard_.placement.locate_state(record[0]);
    outbox[owner.rank].push_back({owner.index, depth});
  }
  queue_ = {};
  for (const Buffer<Arrival>& arrivals : exchange_records(shard_.communicator, outbox).messages) {
    for (const auto [index, depth] : arrivals) search_.state.mark_visited(index, depth);
  }
  return true;
}

// The ranks learn of all visited replicas before they search, so they visit no state that its owner has
// visited.
bool ClusterSearch::receive_new_states() {
  const SearchState& state = search_.state;
  Outbox<VisitedState> outbox(shard_.rank_count);
  std::uint32_t sent_count = 0;
  for (const LocalIndex index :
       std::span(state.queue).subspan(std::exchange(first_unsent_, state.expanded_count))) {
    if (replica_ranks_[index] == kNoRank) continue;
    outbox[std::exchange(replica_ranks_[index], kNoRank)].push_back(
        {shard_.get_state(index), state.depths[index]});
    ++sent_count;
  }
  const Delivery<VisitedState> delivery =
      exchange_records(shard_.communicator, outbox, {.summary = {sent_count}});
  for (const Buffer<VisitedState>& message : delivery.messages) {
    for (const auto [replica, depth] : message)
      queue_.push_back({std::exchange(records_.at(replica), nullptr), depth});
  }
  return sum_summaries(delivery.summaries, 0) != 0;
}

void ClusterSearch::expand_replicas() {
  constexpr std::size_t kPrefetchDistance = 4;
  for (std::size_t head = 0; head < queue_.size(); ++head) {
    if (head + kPrefetchDistance < queue_.size()) __builtin_prefetch(queue_[head + kPrefetchDistance].record);
    const auto [record, depth] = queue_[head];
    search_.state.max_depth = std::max(search_.state.max_depth, depth);
    for (const StateId target : search_.known_states.insert_states(get_record_targets(record))) {
      const auto replica = records_.find(target);
      if (replica == records_.end()) {
        search_.remote_targets.push_back(target);
      } else if (replica->second != nullptr) {
        queue_.push_back({std::exchange(replica->second, nullptr), depth + 1});
      }
    }
  }
}

}  // namespace dfamin
