// Evaluates all paths of a graph in which each node has at most one successor. See docs/design/paths.md.
//
// Doubling takes the fewest exchanges, but each of its steps costs every link a message. So links first
// *contract* until they lead to few nodes, and only those nodes double.
#pragma once

#include "refine/paths/cycle_link.h"
#include "refine/paths/doubling.h"
#include "refine/paths/target_nodes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Contraction leads to the nodes of a pseudo-random sample. That consists of runs of IDs, so that parallel
/// chains of a breadth-first numbering keep ascending links, which compress well.
inline bool is_sampled_node(StateId node) {
  constexpr unsigned kRunBits = 6;
  constexpr unsigned kSpacingBits = 4;
  return mix_bits(node >> kRunBits) >> (64 - kSpacingBits) == 0;
}

/// Collective. Like follow_paths, in up to 4 times its exchanges. It needs no memory beyond a slice, and all
/// its progress is in `links`, so that `finish_step` can save it after each step that has changed a link.
template <PathLink Link>
void follow_paths_in_place(const NodeLayout& layout, const PathLimits& limits, Buffer<Link>& links,
                           absl::FunctionRef<void()> finish_step) {
  const auto run_steps = [&](auto continues, std::uint64_t max_step_count) {
    for (std::uint64_t step_count = 1; contract_links(layout, limits, links, continues) != 0; ++step_count) {
      check_step_count("pointer jumping", step_count, max_step_count);
      finish_step();
    }
  };
  follow_local_paths(layout, links);
  if constexpr (CyclicPathLink<Link>) {
    // The node of highest pseudo-random priority on a cycle closes it, and no other does. A link that passes
    // stopped ones gains only one node in a step.
    run_steps(
        [&](LocalIndex index, StateId next) { return mix_bits(next) < mix_bits(layout.get_node(index)); },
        kMaxDoublingStepCount + 2 * std::uint64_t{layout.get_shard().shape.state_count});
  } else {
    run_steps([&](LocalIndex index,
                  StateId next) { return !is_sampled_node(next) || is_sampled_node(layout.get_node(index)); },
              kMaxDoublingStepCount);
  }
  run_steps([](LocalIndex, StateId) { return true; }, kMaxDoublingStepCount);
}

/// Collective. Like follow_paths, for at most PathLimits::max_doubled_count links. See double_links for
/// `targets`.
template <PathLink Link>
void follow_few_paths(const NodeLayout& layout, const PathLimits& limits, Buffer<Link>& links,
                      const TargetNodes* targets = nullptr) {
  const std::size_t node_count = targets != nullptr ? targets->get_node_count() : links.size();
  follow_local_paths(layout, links);
  if (layout.get_node_count() <= limits.max_gathered_count) {
    Buffer<LocalIndex> indexes(node_count);
    for (LocalIndex index{}; index < indexes.size(); ++index) indexes[index] = index;
    follow_gathered_paths(layout, indexes, links);
  } else if constexpr (CyclicPathLink<Link>) {
    Buffer<CycleLink<Link>> cycle_links(links.size());
    for (LocalIndex index{}; index < links.size(); ++index)
      cycle_links[index] =
          CycleLink<Link>::wrap_link(index < node_count ? layout.get_node(index) : kNoState, links[index]);
    links = {};
    double_links(layout, limits, cycle_links, targets);
    links.reserve(cycle_links.size());
    for (const CycleLink<Link>& link : cycle_links) links.push_back(link.tail);
  } else {
    double_links(layout, limits, links, targets);
  }
}

/// Collective. Makes all `links` final if they lead to few nodes, and their replies fit the memory. Otherwise
/// returns false.
template <PathLink Link>
bool try_follow_target_paths(const NodeLayout& layout, const PathLimits& limits, Buffer<Link>& links) {
  const Shard& shard = layout.get_shard();
  Buffer<StateId> targets;
  targets.reserve(links.size());
  for (const Link& link : links) {
    if (!link.is_final()) targets.push_back(link.next);
  }
  const LookupPlan plan(shard.rank_count, std::exchange(targets, {}), layout.get_locator());
  TargetRequests requests(shard.rank_count);
  // In a scattered numbering on many ranks, nearly each link of a rank has its own target.
  requests.is_withheld = !limits.allows_replies(plan.get_requested_keys().size(), sizeof(Link));
  if (!requests.is_withheld) {
    for (const StateId target : plan.get_requested_keys()) requests.add_request(layout.locate_node(target));
  }
  TargetNodes nodes(shard, limits, std::move(requests), links.size());
  if (nodes.get_load() > 1) return false;
  if (nodes.get_load() == 0) return true;

  Buffer<Link> node_links;
  node_links.reserve(nodes.get_node_count());
  const std::uint32_t* request = plan.get_request_indexes().data();
  const Buffer<StateId> requested_nodes = nodes.take_requested_nodes();
  for (LocalIndex index{}; index < links.size(); ++index) {
    Link link = links[index];
    if (!link.is_final()) link.next = requested_nodes[*request++];
    if (nodes.is_node(0, index)) node_links.push_back(link);
  }
  follow_few_paths(nodes.get_layout(), limits, node_links);
  const Buffer<Link> suffixes = nodes.deliver_values<Link>(node_links);
  request = plan.get_request_indexes().data();
  for (Link& link : links) {
    if (!link.is_final()) link.append_path(suffixes[*request++]);
  }
  return true;
}

/// Collective. Makes all `links`, which are by LocalIndex, final. Unless `Link` is a CyclicPathLink, requires
/// that there is no cycle, or that `append_path` ends a path that has passed around one.
template <PathLink Link>
void follow_paths(const NodeLayout& layout, const PathLimits& limits, Buffer<Link>& links) {
  /// Leave (15/16)^64 of the links of a long chain short of a sampled node.
  constexpr unsigned kMaxContractionStepCount = 6;
  follow_local_paths(layout, links);
  const auto is_unsampled = [](LocalIndex, StateId next) { return !is_sampled_node(next); };
  for (unsigned step = 0; step < kMaxContractionStepCount; ++step) {
    if (contract_links(layout, limits, links, is_unsampled) <= 1) break;
  }
  // It fails for many short cycles without a sampled node, and for scattered links if memory is short.
  if (!try_follow_target_paths(layout, limits, links)) follow_paths_in_place(layout, limits, links, [] {});
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
