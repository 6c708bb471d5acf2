#include "refine/paths/forest.h"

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
  Buffer<RootLink> links(parents.size());
  for (LocalIndex index{}; index < links.size(); ++index) {
    const auto [root, depth] = inner_positions[index];
    const bool skips = depth != 0 && depth < kMaxTreeDepth;
    links[index] = {skips ? root : parents[index], skips ? depth : 1, shard.get_state(index),
                    depth == 0 ? priorities[index] + 1U : 0, 0};
  }
  inner_positions = {};
  priorities = {};
  const NodeLayout layout(shard);
  Buffer<TreePosition> positions;
  const auto find_positions = [&] {
    // The links lead only to inner roots and their parents, so contraction is rarely worth its exchanges.
    constexpr std::size_t kAmpleDoubledFactor = 3;
    PathLimits target_limits = limits;
    if (!limits.is_memory_short) target_limits.max_doubled_count *= kAmpleDoubledFactor;
    if (!try_follow_target_paths(layout, target_limits, links)) follow_paths(layout, limits, links);
    positions.resize(links.size());
    std::ranges::transform(std::exchange(links, {}), positions.begin(), [](const RootLink& link) {
      return TreePosition{link.root, link.distance};
    });
  };
  run_with_spilled_arrays(shard, limits.is_memory_short, find_positions, parents);
  return positions;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
