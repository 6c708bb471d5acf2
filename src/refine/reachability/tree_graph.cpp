#include "refine/reachability/tree_graph.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

TreeGraph::TreeGraph(const RefineContext& context)
    : shard_(context.shard), recent_pairs_(std::size_t{1} << kPairCacheBits, 0) {
  constexpr std::uint64_t kMinCapacity = 256;
  const std::uint64_t max_count = context.options.batch_record_count;
  // With the smaller figure, the records take about 6 bytes a state.
  const std::uint64_t state_count = shard_.shape.state_count / shard_.rank_count;
  const std::uint64_t record_count = std::clamp(max_count, state_count / 8, state_count / 4);
  constexpr std::uint64_t kMaxReplicatedCount = 1U << 16;  // Their announcement has 1 MB.
  max_replicated_count_ = std::min(kMaxReplicatedCount, max_count);
  batch_size_ = record_count + std::min(kMinCapacity, max_count);
  message_capacity_ = record_count / shard_.rank_count + std::min(kMinCapacity, max_count);
}

Rank TreeGraph::get_home(StateId root) const {
  return narrow_cast(std::uint64_t{get_high(mix_bits(root))} * shard_.rank_count >> 32);
}

void TreeGraph::add_edge(StateId source, const TreeVisit& visit) {
  Buffer<Edge>& message = edge_outbox_[get_home(source)];
  if (message.size() < message_capacity_) message.push_back({source, visit});
}

void TreeGraph::sort_edges() {
  const auto get_roots = [](const Edge& edge) {
    return SortKey<StateId, StateId>(edge.source, edge.visit.root);
  };
  std::ranges::sort(edges_, {}, get_roots);
  edges_.resize(
      std::unique(edges_.begin(), edges_.end(),
                  [&](const Edge& left, const Edge& right) { return get_roots(left) == get_roots(right); }) -
      edges_.begin());
  edges_.shrink_to_fit();
  unfollowed_count_ = edges_.size();
}

void TreeGraph::finish_edges() {
  recent_pairs_ = {};
  edges_ = concatenate_messages(exchange_records(shard_.communicator, edge_outbox_).messages);
  sort_edges();
  const StateId start = shard_.shape.start_state;
  if (shard_.rank == 0) add_offer({start, start, 0});
}

void TreeGraph::add_offer(const TreeVisit& visit) {
  Buffer<TreeVisit>& message = offers_[get_home(visit.root)];
  if (message.size() < message_capacity_ && offered_roots_.insert_state(visit.root)) message.push_back(visit);
}

/// The first of the `visits` of a tree counts. Follows the edges as far as they are on this rank.
void TreeGraph::accept_visits(std::span<const TreeVisit> visits) {
  Buffer<TreeVisit> queue;
  const auto accept_visit = [&](const TreeVisit& visit) {
    if (!is_replicated_ && get_home(visit.root) != shard_.rank) return add_offer(visit);
    if (visits_.emplace(visit.root, visit).second) queue.push_back(visit);
  };
  std::ranges::for_each(visits, accept_visit);
  for (std::size_t position = 0; position < queue.size(); ++position) {
    const TreeVisit visit = queue[position];
    for (Edge* edge = std::ranges::lower_bound(edges_, StateId{visit.root}, {}, &Edge::get_source);
         edge != edges_.end() && edge->source == visit.root && edge->visit.root != kNoState; ++edge) {
      --unfollowed_count_;
      accept_visit({std::exchange(edge->visit.root, kNoState), edge->visit.entry,
                    add_depths(visit.get_root_depth(), edge->visit.depth)});
    }
  }
}

/// Collective: one exchange. Gives all ranks the edges that they lack, the visits and the offers. Returns
/// whether there was an offer.
bool TreeGraph::replicate_graph() {
  // An edge from kNoState stands for a visit, and one from its own target for an offer.
  Buffer<Edge> records;
  for (Buffer<TreeVisit>& message : offers_) {
    for (const TreeVisit& offer : std::exchange(message, {})) records.push_back({offer.root, offer});
  }
  const bool has_edges = std::exchange(is_replicated_, true);
  if (has_edges) {
    constexpr std::size_t kMinOfferCount = 16;
    records.resize(std::min(records.size(), max_replicated_count_ / shard_.rank_count + kMinOfferCount));
  } else {
    for (const Edge& edge : std::exchange(edges_, {})) {
      if (edge.visit.root != kNoState) records.push_back(edge);
    }
    for (const auto& [root, visit] : std::exchange(visits_, {})) records.push_back({kNoState, visit});
  }
  Buffer<TreeVisit> visits;
  Buffer<TreeVisit> offers;
  for (const Edge& record :
       concatenate_messages(announce_records<Edge>(shard_.communicator, records).messages)) {
    if (record.source == kNoState) {
      visits.push_back(record.visit);
    } else if (record.source == record.visit.root) {
      offers.push_back(record.visit);
    } else {
      edges_.push_back(record);
    }
  }
  if (!has_edges) sort_edges();
  // The visits come first, because the depths of other trees already rely on them.
  visits.append(offers);
  accept_visits(visits);
  return !offers.empty();
}

/// Collective. Returns whether there was an offer.
bool TreeGraph::follow_edges() {
  enum Counter { kOfferCount, kRecordCount };
  if (is_replicated_) return replicate_graph();
  for (bool had_offers = false;; had_offers = true) {
    std::uint64_t offer_count = 0;
    for (const Buffer<TreeVisit>& message : offers_) offer_count += message.size();
    // Following an edge replaces it by at most one offer, and an offer becomes at most one visit.
    Delivery<TreeVisit> delivery =
        exchange_records(shard_.communicator, offers_,
                         {.summary = {offer_count, offer_count + unfollowed_count_ + visits_.size()}});
    ++exchange_count_;
    if (sum_summaries(delivery.summaries, kOfferCount) == 0) return had_offers;
    accept_visits(concatenate_messages(std::move(delivery.messages)));
    const bool is_small = sum_summaries(delivery.summaries, kRecordCount) <= max_replicated_count_;
    if (is_small) replicate_graph();
    if (is_small || is_exhausted()) return true;
  }
}

/// Collective: two exchanges. Advances `end` over a batch of roots, and adds their `visits`. Returns whether
/// any rank has more.
bool TreeGraph::fetch_visits(std::span<const TreePosition> positions, std::size_t& end, VisitMap& visits) {
  exchange_count_ += 2;
  Outbox<PackedId> requests(shard_.rank_count);
  RecentStates requested_roots(shard_.shape.state_count);
  for (std::size_t count = 0; end < positions.size() && count < batch_size_; ++end) {
    const StateId root = positions[end].root;
    if (root == kNoState || !requested_roots.insert_state(root)) continue;
    requests[get_home(root)].push_back(root);
    ++count;
  }
  Delivery<PackedId> delivery =
      exchange_records(shard_.communicator, requests, {.summary = {end < positions.size() ? 1U : 0U}});
  Outbox<TreeVisit> replies(shard_.rank_count);
  for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
    for (const StateId root : std::exchange(delivery.messages[rank], {})) {
      if (const auto visit = visits_.find(root); visit != visits_.end())
        replies[rank].push_back(visit->second);
    }
  }
  for (const Buffer<TreeVisit>& message : exchange_records(shard_.communicator, replies).messages) {
    for (const TreeVisit& visit : message) visits.emplace(visit.root, visit);
  }
  return sum_summaries(delivery.summaries, 0) != 0;
}

bool TreeGraph::visit_trees(std::span<const TreePosition> positions, MemberVisitor visit_member) {
  if (!follow_edges()) return false;
  LocalIndex index{};
  const auto list_members = [&](std::size_t end, const VisitMap& visits) {
    for (; index < end; ++index) {
      if (positions[index].root == kNoState) continue;
      if (const auto visit = visits.find(positions[index].root); visit != visits.end())
        visit_member(index, visit->second);
    }
  };
  if (is_replicated_) list_members(positions.size(), visits_);
  for (bool has_more = !is_replicated_; has_more;) {
    VisitMap visits;
    std::size_t end = index;
    has_more = fetch_visits(positions, end, visits);
    list_members(end, visits);
  }
  visits_ = {};
  offered_roots_ = RecentStates(shard_.shape.state_count);
  return true;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
