#include "refine/reachability/forest_shortcut.h"

#include "base/sort.h"
#include "refine/paths/root_link.h"
#include "refine/paths/saved_links.h"
#include "refine/search/batches.h"
#include "refine/search/parents.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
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
      for (RowOffset row = 0; row < chunk.state_count;) {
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
        in_degrees[index] = saturate_to_32_bits(std::uint64_t{in_degrees[index]} + count);
    }
  }
  return in_degrees;
}

}  // namespace

ParentGraph build_parent_graph(const RefineContext& context, const ForwardEdges& edges,
                               bool has_hot_targets) {
  if (!has_hot_targets)
    return {select_random_parents(context, edges), Buffer<std::uint8_t>(context.shard.local_state_count, 0)};
  Buffer<std::uint32_t> in_degrees = sample_in_degrees(context, edges);
  // Smaller differences are mostly noise, and ties save offers.
  Buffer<SearchDepth> keys(in_degrees.size());
  std::ranges::transform(in_degrees, keys.begin(),
                         [](std::uint32_t in_degree) { return std::countl_zero(in_degree / 2); });
  Buffer<std::uint8_t> degree_widths(in_degrees.size());
  std::ranges::transform(std::exchange(in_degrees, {}), degree_widths.begin(), get_bit_width);
  return {select_parents(context, edges, keys), std::move(degree_widths)};
}

ForestShortcut::ForestShortcut(const RefineContext& context, DepthSearch& search, const ParentGraph& graph)
    : search_(search), is_root_(graph.parents.size()) {
  Buffer<RootLink> links(graph.parents.size());
  for (LocalIndex index{}; index < links.size(); ++index) {
    const StateId state = context.shard.get_state(index);
    links[index] = search.is_visited(index)
                       ? RootLink{kNoState, 0, state, RootLink::kMaxPriority, 0}
                       : RootLink{graph.parents[index], 1, state, graph.degree_widths[index], 0};
  }
  follow_paths_within_budget(context, links);

  distances_.resize(links.size());
  members_.reserve(std::ranges::count_if(links, &RootLink::distance));
  for (LocalIndex index{}; index < links.size(); ++index) {
    if (links[index].distance != 0) members_.push_back({links[index].root, index});
    distances_[index] = links[index].distance;
    height_ = std::max<SearchDepth>(height_, links[index].distance);
  }
  links = {};
  sort_keys(members_);
  subscribe_to_roots(context);
}

void ForestShortcut::subscribe_to_roots(const RefineContext& context) {
  const Shard& shard = context.shard;
  const std::size_t end = members_.size();
  Outbox<LocalIndex> outbox(shard.rank_count);
  Buffer<std::uint64_t> subscriptions;
  for (std::size_t offset = 0;;) {
    for (std::size_t count = 0; offset < end && count < context.options.batch_record_count; ++offset) {
      if (offset != 0 && members_[offset].get_high() == members_[offset - 1].get_high()) continue;
      const StateLocation root = shard.placement.locate_state(members_[offset].get_high());
      outbox[root.rank].push_back(root.index);
      ++count;
    }
    const Delivery<LocalIndex> delivery =
        exchange_records(shard.communicator, outbox, {.summary = {offset < end ? 1U : 0U, height_}});
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      for (const LocalIndex root : delivery.messages[rank]) subscriptions.push_back(pack_pair(root, rank));
      height_ = std::max(height_, to_id(delivery.summaries[rank][1]));
    }
    if (sum_summaries(delivery.summaries, 0) == 0) break;
  }
  sort_keys(subscriptions);
  for (const std::uint64_t subscription : subscriptions) {
    is_root_.set_bit(get_high(subscription));
    roots_.push_back(LocalIndex(get_high(subscription)));
    subscribers_.push_back(get_low(subscription));
  }
}

std::span<const Rank> ForestShortcut::get_subscribers(LocalIndex index) const {
  if (!is_root_.test_bit(index)) return {};
  const auto [first, end] = std::equal_range(roots_.begin(), roots_.end(), index);
  return std::span(subscribers_).subspan(first - roots_.begin(), end - first);
}

// All ranks visit a tree in the same step, or none does.
void ForestShortcut::visit_descendants(StateId state, SearchDepth depth) {
  if (!search_.allows_depth(std::uint64_t{depth} + height_)) return;
  for (const TreeMember* member = std::ranges::lower_bound(members_, TreeMember(state, LocalIndex{}));
       member != members_.end() && member->get_high() == state; ++member)
    search_.lower_depth(member->get_low(), depth + distances_[member->get_low()]);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
