#include "refine/reachability/group_shortcut.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kRecordHeaderSize = 2;
/// In the number of targets of a record.
constexpr StateId kVisitedFlag = 1U << 31;
constexpr std::uint32_t kNoBin = StateGroupBins::kNoBin;
/// The interval between loads doubles while the search visits less than this fraction of a bin in it. So
/// loads that do not pay take a bounded share of the time.
constexpr std::uint64_t kMinGainDivisor = 256;
constexpr std::uint64_t kMinLoadInterval = 8;

}  // namespace

StateGroupShortcut::StateGroupShortcut(const RefineContext& context, DepthSearch& search)
    : context_(context),
      search_(search),
      bins_(assign_groups_to_ranks(context, search)),
      loaded_bins_(context.shard.rank_count, kNoBin),
      load_interval_(kMinLoadInterval),
      cache_(context.shard.shape.state_count) {
  if (!bins_.fit_at_once) {
    load_frontier_bins();
    return;
  }
  Buffer<std::uint32_t> all_bins = loaded_bins_;
  for (std::uint32_t bin = 0; bin < bins_.bin_ranks.size(); ++bin) all_bins[bins_.bin_ranks[bin]] = bin;
  load_bins(all_bins);
}

void StateGroupShortcut::load_bins(std::span<const std::uint32_t> new_bins) {
  const Shard& shard = context_.shard;
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    if (new_bins[rank] != kNoBin) loaded_bins_[rank] = new_bins[rank];
  }
  const auto find_receiver = [&](LocalIndex index) {
    const std::span<const Rank> ranks = get_subscribers(index);
    return ranks.empty() || new_bins[ranks[0]] == kNoBin || search_.is_expanded(index) ? kNoRank : ranks[0];
  };
  Outbox<StateId> counts(shard.rank_count, {0});
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    if (const Rank rank = find_receiver(index); rank != kNoRank) ++counts[rank][0];
  }
  counts = exchange_records(shard.communicator, counts).messages;
  if (new_bins[shard.rank] != kNoBin) {
    records_ = decltype(records_)();
    record_buffers_.clear();
    std::size_t record_count = 0;
    for (const Buffer<StateId>& count : counts) record_count += count[0];
    records_.reserve(record_count);
  }

  const auto is_covered = [&](LocalIndex reference) { return search_.is_visited(reference); };
  Outbox<StateId> outbox(shard.rank_count);
  for (LocalIndex index{};;) {
    for (std::size_t word_count = 0;
         index < shard.local_state_count && word_count < context_.options.batch_record_count; ++index) {
      const Rank rank = find_receiver(index);
      if (rank == kNoRank) continue;
      const std::span<const StateId> targets = search_.get_edges().get_targets(index, is_covered);
      outbox[rank].push_back(shard.get_state(index));
      outbox[rank].push_back(targets.size());
      outbox[rank].append(targets);
      word_count += kRecordHeaderSize + targets.size();
    }
    Delivery<StateId> delivery = exchange_records(shard.communicator, outbox,
                                                  {.summary = {index < shard.local_state_count ? 1U : 0U}});
    for (Buffer<StateId>& records : delivery.messages) {
      if (records.empty()) continue;
      records.shrink_to_fit();
      for (StateId* record = records.begin(); record != records.end();
           record += kRecordHeaderSize + record[1])
        records_.insert(record);
      record_buffers_.push_back(std::move(records));
    }
    if (sum_summaries(delivery.summaries, 0) == 0) return;
  }
}

void StateGroupShortcut::load_frontier_bins() {
  const Shard& shard = context_.shard;
  // For each rank, the least pair (depth, bin).
  using Request = SortKey<SearchDepth, std::uint32_t>;
  Outbox<Request> requests(shard.rank_count, {Request(kUnvisitedDepth, kNoBin)});
  search_.for_each_frontier_state([&](LocalIndex index, SearchDepth depth) {
    const std::uint32_t bin = bins_.state_bins[index];
    if (bin == kNoBin) return;
    Request& request = requests[bins_.bin_ranks[bin]][0];
    request = std::min(request, Request(depth, bin));
  });
  std::uint32_t bin =
      std::ranges::min(concatenate_messages(exchange_records(shard.communicator, requests).messages))
          .get_low();
  if (bin == loaded_bins_[shard.rank] || !queue_.empty()) bin = kNoBin;
  const Buffer<std::uint32_t> new_bins = all_gather_records<std::uint32_t>(shard.communicator, {&bin, 1});
  step_count_ = 0;
  if (std::ranges::min(new_bins) == kNoBin) return;
  load_bins(new_bins);

  const std::uint64_t gain =
      std::exchange(unvisited_count_, search_.get_unvisited_count()) - search_.get_unvisited_count();
  const bool is_profitable = gain * kMinGainDivisor * bins_.bin_ranks.size() >= unvisited_count_;
  load_interval_ = is_profitable ? kMinLoadInterval : 2 * load_interval_;
}

void StateGroupShortcut::visit_descendants(StateId state, SearchDepth depth) {
  if (search_.allows_depth(depth + records_.size())) visit_replica(state, depth);
}

bool StateGroupShortcut::visit_replica(StateId state, SearchDepth depth) {
  const auto replica = records_.find(&state);
  if (replica == records_.end()) return false;
  if (StateId* record = *replica; (record[1] & kVisitedFlag) == 0) {
    record[1] |= kVisitedFlag;
    queue_.push_back({record, depth});
  }
  return true;
}

// One breadth-first search from all states of the step keeps the depths near the distances.
void StateGroupShortcut::finish_step() {
  constexpr std::size_t kPrefetchDistance = 4;
  Buffer<StateId> external_targets;
  // A full outbox causes another step, which continues the queue.
  for (; !queue_.empty() && !search_.is_outbox_full(); queue_.pop_front()) {
    if (kPrefetchDistance < queue_.size()) __builtin_prefetch(queue_[kPrefetchDistance].record);
    const auto [record, depth] = queue_.front();
    external_targets.clear();
    for (const StateId target :
         cache_.insert_offers({record + kRecordHeaderSize, record[1] & ~kVisitedFlag}, 0, record[0])) {
      if (!visit_replica(target, depth + 1)) external_targets.push_back(target);
    }
    search_.expand_replica(record[0], depth, external_targets);
  }
  if (!bins_.fit_at_once && ++step_count_ >= load_interval_) load_frontier_bins();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
