#include "refine/reachability/forest_search.h"

#include "refine/search/parents.h"
#include "refine/search/pointer_jumping.h"
#include "refine/sort.h"

namespace dfamin {
namespace {

/// Collective. Returns the number of predecessors of each state within a sample of the rows.
Buffer<std::uint32_t> sample_in_degrees(const RefineContext& context, const ForwardEdges& edges) {
  constexpr std::uint32_t kTargetsPerState = 2;
  struct Count {
    LocalIndex index;
    std::uint32_t count;
  };
  const Shard& shard = context.shard;
  Buffer<std::uint32_t> in_degrees(shard.local_state_count, 0);
  for (const std::span<const Chunk> batch : plan_state_batches(context, kTargetsPerState)) {
    Buffer<StateId> targets;
    for (const Chunk& chunk : batch) {
      for (StateId row = 0; row < chunk.state_count;) {
        const std::span<const StateId> row_targets = edges.get_targets(chunk.first_index.add_offset(row));
        targets.append(row_targets);
        row += 1 + mix_bits(chunk.first_state + row) % (1 + 2 * (row_targets.size() - 1) / kTargetsPerState);
      }
    }
    sort_keys(targets);
    Outbox<Count> outbox(shard.rank_count);
    for (std::size_t offset = 0; offset < targets.size(); ++offset) {
      const StateLocation owner = shard.placement.locate_state(targets[offset]);
      if (offset == 0 || targets[offset] != targets[offset - 1])
        outbox[owner.rank].push_back({owner.index, 0});
      ++outbox[owner.rank].back().count;
    }
    for (const Buffer<Count>& message : exchange_records(shard.communicator, outbox).messages) {
      for (const auto [index, count] : message)
        in_degrees[index] = std::min<std::uint64_t>(std::uint64_t{in_degrees[index]} + count, UINT32_MAX);
    }
  }
  return in_degrees;
}

struct CycleLink {
  void append_path(const CycleLink& suffix) { next = suffix.next; }
  void close_cycle() { *this = {kNoState, 1}; }

  StateId next;
  std::uint32_t closes_cycle;
};

/// Collective. Removes the parent of one state of most cycles of up to a few dozen states. The root of a
/// longer one would be of little use, because the search would take as many steps to reach it.
void cut_short_cycles(const RefineContext& context, std::span<StateId> parents) {
  constexpr std::uint32_t kStepCount = 5;
  Buffer<CycleLink> links(parents.size());
  for (std::size_t index = 0; index < links.size(); ++index) links[index] = {parents[index], 0};
  follow_local_paths(context.shard, links);
  link_to_higher_priorities(context, links, {.max_step_count = kStepCount});
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (links[index].closes_cycle != 0) parents[index] = kNoState;
  }
}

struct RootLink {
  void append_path(const RootLink& suffix) { *this = {suffix.next, length + suffix.length, suffix.root}; }
  /// Other links may have passed this state, so their lengths are no distances.
  void close_cycle() { next = kNoState; }

  StateId next;
  std::uint32_t length;
  StateId root;  ///< kNoState until the path has ended in one.
};

}  // namespace

Buffer<StateId> select_hottest_parents(const RefineContext& context, const ForwardEdges& edges) {
  Buffer<std::uint32_t> keys = sample_in_degrees(context, edges);
  // Smaller differences are mostly noise, and ties save offers.
  for (std::uint32_t& key : keys) key = std::countl_zero(key / 2);
  return select_parents(context, edges, keys);
}

ForestSearch::ForestSearch(const RefineContext& context, SearchState& state, Buffer<StateId> parents)
    : shard_(context.shard), state_(state), is_root_(shard_.local_state_count) {
  for (LocalIndex index{}; index < parents.size(); ++index) {
    if (state.is_visited.test_bit(index)) parents[index] = kNoState;
  }
  cut_short_cycles(context, parents);
  Buffer<RootLink> links(parents.size());
  for (LocalIndex index{}; index < links.size(); ++index) {
    links[index] = parents[index] == kNoState ? RootLink{kNoState, 0, shard_.get_state(index)}
                                              : RootLink{parents[index], 1, kNoState};
  }
  follow_acyclic_paths(context, links);

  distances_ = std::move(parents);
  members_.reserve(links.size() - state.visited_count);
  for (LocalIndex index{}; index < links.size(); ++index) {
    if (links[index].root == kNoState || links[index].length == 0) continue;
    members_.push_back(pack_pair(links[index].root, index));
    distances_[index] = links[index].length;
    height_ = std::max(height_, links[index].length);
  }
  links = {};
  sort_keys(members_);
  subscribe_to_roots(context);
}

/// A tree ID is the local state count plus the offset of the tree in `members_`.
void ForestSearch::subscribe_to_roots(const RefineContext& context) {
  const std::size_t end = members_.size();
  Outbox<Subscription> outbox(shard_.rank_count);
  for (std::size_t offset = 0;;) {
    for (std::size_t count = 0; offset < end && count < context.options.batch_record_count; ++offset) {
      if (offset != 0 && get_high(members_[offset]) == get_high(members_[offset - 1])) continue;
      const StateLocation root = shard_.placement.locate_state(get_high(members_[offset]));
      outbox[root.rank].push_back({root.index, shard_.rank, LocalIndex(shard_.local_state_count + offset)});
      ++count;
    }
    const Delivery<Subscription> delivery =
        exchange_records(shard_.communicator, outbox, {.summary = {offset < end ? 1U : 0U, height_}});
    for (const Buffer<Subscription>& message : delivery.messages) subscriptions_.append(message);
    for (const Summary& summary : delivery.summaries) height_ = std::max(height_, summary[1]);
    if (sum_summaries(delivery.summaries, 0) == 0) break;
  }
  std::ranges::sort(subscriptions_, {}, &Subscription::root);
  for (const Subscription& subscription : subscriptions_) is_root_.set_bit(subscription.root);
}

void ForestSearch::announce_roots(Outbox<LocalIndex>& outbox) {
  for (; announced_count_ < state_.expanded_count; ++announced_count_) {
    const LocalIndex index = state_.queue[announced_count_];
    if (!is_root_.test_bit(index)) continue;
    for (const Subscription* entry = std::ranges::lower_bound(subscriptions_, index, {}, &Subscription::root);
         entry != subscriptions_.end() && entry->root == index; ++entry)
      outbox[entry->rank].push_back(entry->tree_id);
  }
}

// All ranks visit a tree in the same step. So the parent of a state either gets a depth less by 1, or had a
// lower one.
void ForestSearch::visit_tree(LocalIndex tree_id, std::uint32_t root_depth) {
  const std::span<const std::uint64_t> members =
      std::span(members_).subspan(tree_id - shard_.local_state_count);
  for (const std::uint64_t member : members) {
    if (get_high(member) != get_high(members[0])) break;
    state_.visit_state(LocalIndex(get_low(member)), root_depth + distances_[get_low(member)]);
  }
}

}  // namespace dfamin
