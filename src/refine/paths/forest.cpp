#include "refine/paths/forest.h"

#include "base/sort.h"
#include "refine/paths/follow_paths.h"
#include "refine/paths/root_link.h"
#include "refine/spilled_arrays.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Once it is final, `next` is the root and the length is the depth, or `next` is kNoState after a cycle.
struct AncestorLink {
  static AncestorLink make_link(StateId next, std::uint64_t length, bool is_final) {
    return {next, narrow_cast(2 * std::min(length, kMaxTreeDepth) + (is_final ? 1 : 0))};
  }
  static AncestorLink make_empty(StateId node) { return {node, 0}; }
  bool is_final() const { return length_and_flag % 2 != 0; }
  bool ends_in_cycle() const { return next == kNoState; }
  std::uint64_t get_length() const { return length_and_flag / 2; }
  void append_path(const AncestorLink& suffix) {
    *this = make_link(suffix.next, get_length() + suffix.get_length(), suffix.is_final());
  }
  void close_cycle() { *this = make_link(kNoState, 0, true); }

  PackedId next;
  std::uint32_t length_and_flag;
};

/// `minimum` is the smallest state of the path, and once that is final, of its cycle.
struct MinimumLink {
  static MinimumLink make_empty(StateId node) { return {node, kNoState}; }
  bool is_final() const { return next == kNoState; }
  void append_path(const MinimumLink& suffix) {
    *this = {suffix.next, suffix.is_final() ? suffix.minimum : std::min(minimum, suffix.minimum)};
  }
  void close_cycle() { next = kNoState; }

  StateId next;
  StateId minimum;
};

AncestorLink make_parent_link(StateId state, StateId parent) {
  return parent == kNoState ? AncestorLink::make_link(state, 0, true)
                            : AncestorLink::make_link(parent, 1, false);
}

/// Collective. Makes the smallest state of each cycle a root, and repeats the `links` that end in a cycle.
/// All ranks together have `link_count` of those.
void cut_cycles(const NodeLayout& layout, const PathLimits& limits, std::span<const StateId> parents,
                std::uint64_t link_count, Buffer<AncestorLink>& links) {
  const bool is_gathered = link_count <= limits.max_gathered_count;
  Buffer<LocalIndex> indexes;
  Buffer<MinimumLink> minimums(links.size());
  for (LocalIndex index{}; index < links.size(); ++index) {
    const bool has_cycle = links[index].ends_in_cycle();
    minimums[index] = {has_cycle ? parents[index] : kNoState, layout.get_node(index)};
    if (has_cycle && is_gathered) indexes.push_back(index);
  }
  const auto finish_links = [&](auto& open_links) {
    is_gathered ? follow_gathered_paths(layout, indexes, open_links)
                : follow_paths(layout, limits, open_links);
  };
  run_with_spilled_arrays(
      layout.get_shard(), limits.is_memory_short, [&] { finish_links(minimums); }, links);
  for (LocalIndex index{}; index < links.size(); ++index) {
    const StateId state = layout.get_node(index);
    if (links[index].ends_in_cycle())
      links[index] = make_parent_link(state, minimums[index].minimum == state ? kNoState : parents[index]);
  }
  minimums = {};
  finish_links(links);
}

/// Collective. Requires that all `links` are final.
Buffer<TreePosition> list_positions(const NodeLayout& layout, const PathLimits& limits,
                                    std::span<const StateId> parents, Buffer<AncestorLink> links) {
  const std::uint64_t local_count = std::ranges::count_if(links, &AncestorLink::ends_in_cycle);
  const std::uint64_t cycle_link_count =
      sum_summaries(exchange_summaries(layout.get_shard().communicator, {local_count}), 0);
  if (cycle_link_count != 0) cut_cycles(layout, limits, parents, cycle_link_count, links);
  Buffer<TreePosition> positions(links.size());
  for (LocalIndex index{}; index < links.size(); ++index)
    positions[index] = {links[index].next, to_id(links[index].get_length())};
  return positions;
}

/// The links of find_outer_positions in 9 or 17 bytes. That of a member of an inner tree skips to its root.
struct OuterLinks {
  OuterLinks(const Shard& shard, std::span<const StateId> parents, Buffer<TreePosition> inner_positions,
             Buffer<std::uint8_t> root_priorities)
      : shard(shard), steps(std::move(inner_positions)), priorities(std::move(root_priorities)) {
    for (std::size_t index = 0; index < steps.size(); ++index) {
      const auto [root, depth] = steps[index];
      const bool skips = depth - 1 < kMaxTreeDepth - 1;
      steps[index] = {select_value(skips, root, parents[index]), select_value(skips, depth, 1)};
      priorities[index] = select_value<std::uint8_t>(depth == 0, priorities[index] + 1, 0);
    }
  }

  RootLink make_link(LocalIndex index) const {
    return {steps[index].root, steps[index].depth, shard.get_state(index), priorities[index], 0};
  }

  const Shard& shard;
  Buffer<TreePosition> steps;  ///< The next state, or kNoState, and its distance.
  Buffer<std::uint8_t> priorities;
};

Buffer<TreePosition> list_root_positions(std::span<const RootLink> links) {
  Buffer<TreePosition> positions(links.size());
  std::ranges::transform(links, positions.begin(), [](const RootLink& link) {
    return TreePosition{link.root, link.distance};
  });
  return positions;
}

/// Collective. Replaces the `steps` by the positions, unless that would not fit the memory. Only the
/// inner roots with children and the parents of inner roots get a link, and all other states one reply.
bool try_join_by_targets(OuterLinks& outer_links, const PathLimits& limits) {
  const Shard& shard = outer_links.shard;
  const NodeLayout layout(shard);
  Buffer<TreePosition>& steps = outer_links.steps;
  Buffer<StateId> targets(limits.is_memory_short ? 0 : steps.size());
  for (LocalIndex index{}; index < targets.size(); ++index)
    targets[index] = steps[index].root != kNoState ? steps[index].root : shard.get_state(index);
  const LookupPlan plan(shard.rank_count, std::exchange(targets, {}), layout.get_locator());
  TargetRequests requests(shard.rank_count);
  requests.is_withheld = limits.is_memory_short ||
                         !limits.allows_replies(plan.get_requested_keys().size(), sizeof(TreePosition));
  if (!requests.is_withheld) {
    for (const StateId target : plan.get_requested_keys()) requests.add_request(layout.locate_node(target));
  }
  constexpr std::size_t kAmpleDoubledFactor = 3;
  PathLimits ample_limits = limits;
  ample_limits.max_doubled_count *= kAmpleDoubledFactor;
  TargetNodes nodes(shard, ample_limits, std::move(requests), shard.local_state_count);
  if (nodes.get_load() > 1) return false;

  const std::span<const std::uint32_t> request_indexes = plan.get_request_indexes();
  Buffer<RootLink> links;
  links.reserve(nodes.get_node_count());
  nodes.for_each_node(0, 0, shard.local_state_count,
                      [&, requested_nodes = nodes.take_requested_nodes()](LocalIndex index) {
                        links.push_back(outer_links.make_link(index));
                        if (!links.back().is_final())
                          links.back().next = requested_nodes[request_indexes[index]];
                      });
  follow_few_paths(nodes.get_layout(), limits, links);
  const Buffer<TreePosition> node_positions = list_root_positions(std::exchange(links, {}));
  const Buffer<TreePosition> suffixes = nodes.deliver_values<TreePosition>(node_positions);
  for (LocalIndex index{}; index < request_indexes.size(); ++index) {
    const TreePosition suffix = suffixes[request_indexes[index]];
    steps[index] = {suffix.root, suffix.depth + steps[index].depth};
  }
  nodes.for_each_node(
      0, 0, shard.local_state_count,
      [&, position = node_positions.data()](LocalIndex index) mutable { steps[index] = *position++; });
  return true;
}

/// Collective.
Buffer<TreePosition> join_trees(OuterLinks outer_links, const PathLimits& limits) {
  if (try_join_by_targets(outer_links, limits)) return std::move(outer_links.steps);
  Buffer<RootLink> links(outer_links.steps.size());
  for (LocalIndex index{}; index < links.size(); ++index) links[index] = outer_links.make_link(index);
  outer_links.steps = {};
  outer_links.priorities = {};
  follow_paths(NodeLayout(outer_links.shard), limits, links);
  return list_root_positions(links);
}

}  // namespace

Buffer<TreePosition> find_tree_positions(const Shard& shard, Buffer<StateId> parents,
                                         const PathLimits& limits) {
  const NodeLayout layout(shard);
  Buffer<AncestorLink> links(parents.size());
  for (LocalIndex index{}; index < links.size(); ++index)
    links[index] = make_parent_link(shard.get_state(index), parents[index]);
  follow_paths(layout, limits, links);
  return list_positions(layout, limits, parents, std::move(links));
}

Buffer<TreePosition> find_outer_positions(const Shard& shard, Buffer<StateId>& parents,
                                          Buffer<TreePosition> inner_positions,
                                          Buffer<std::uint8_t> priorities, const PathLimits& limits) {
  OuterLinks links(shard, parents, std::move(inner_positions), std::move(priorities));
  Buffer<TreePosition> positions;
  run_with_spilled_arrays(
      shard, limits.is_memory_short, [&] { positions = join_trees(std::move(links), limits); }, parents);
  return positions;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
