// Steps that lengthen links in place. Each link summarizes a real path at all times.
#pragma once

#include "refine/bitmap.h"
#include "refine/paths/links.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Extends each link until it leaves this rank.
template <PathLink Link>
void follow_local_paths(const NodeLayout& layout, Buffer<Link>& links) {
  const Rank rank = layout.get_shard().rank;
  Bitmap is_visited(links.size());
  Bitmap is_finished(links.size());
  Buffer<LocalIndex> path;
  for (LocalIndex first{}; first < links.size(); ++first) {
    LocalIndex index = first;
    while (!is_visited.test_bit(index)) {
      is_visited.set_bit(index);
      const StateLocation next =
          links[index].is_final() ? StateLocation{kNoRank} : layout.locate_own_node(links[index].next);
      if (next.rank != rank) {
        is_finished.set_bit(index);
        break;
      }
      path.push_back(std::exchange(index, next.index));
    }
    if (!is_finished.test_bit(index)) {
      Link& link = links[index];
      for (const LocalIndex* member = std::ranges::find(path, index) + 1;
           member != path.end() && !link.is_final(); ++member)
        link.append_path(links[*member]);
      if (!link.is_final()) link.close_cycle();
      is_finished.set_bit(index);
    }
    for (; !path.empty(); path.resize(path.size() - 1)) {
      if (!is_finished.test_bit(path.back())) links[path.back()].append_path(links[index]);
      index = path.back();
      is_finished.set_bit(index);
    }
  }
}

/// Appends `suffix` to the link of the node `index`, and closes a cycle through that node.
template <PathLink Link>
void extend_link(const NodeLayout& layout, LocalIndex index, const Link& suffix, Link& link) {
  link.append_path(suffix);
  if (!link.is_final() && link.next == layout.get_node(index)) link.close_cycle();
}

/// Collective. Calls `visit(offset, link)` with the link of each of `nodes`, after all have been read.
/// Returns the `summary` of every rank, whose first counter must be the size of `nodes`. Takes two exchanges,
/// or one if no rank has a node.
template <PathLink Link>
std::vector<Summary> fetch_links(const NodeLayout& layout, std::span<const Link> links,
                                 std::span<const StateId> nodes, const Summary& summary, auto visit) {
  Communicator& communicator = layout.get_shard().communicator;
  if (layout.get_shard().profile.shares_memory) {
    const Buffer<Link> results = look_up_values(communicator, links, nodes, layout.get_locator());
    for (std::size_t offset = 0; offset < results.size(); ++offset) visit(offset, results[offset]);
    return exchange_summaries(communicator, summary);
  }
  const LookupPlan plan(communicator.get_rank_count(), nodes, layout.get_locator());
  Outbox<LocalIndex> outbox = plan.make_messages([](LocalIndex index, std::uint32_t) { return index; });
  Delivery<LocalIndex> requests = exchange_records(communicator, outbox, {.summary = summary});
  if (sum_summaries(requests.summaries, 0) == 0) return std::move(requests.summaries);
  Outbox<Link> replies(outbox.size());
  for (Rank rank = 0; rank < replies.size(); ++rank)
    gather_values(links, std::exchange(requests.messages[rank], {}), std::identity{}, replies[rank]);
  const Buffer<Link> results = plan.merge_replies(exchange_records(communicator, replies).messages);
  const std::span<const std::uint32_t> requests_by_node = plan.get_request_indexes();
  for (std::size_t offset = 0; offset < nodes.size(); ++offset) {
    prefetch_to_l2(&results[requests_by_node[std::min(offset + kPrefetchDistance, nodes.size() - 1)]]);
    visit(offset, results[requests_by_node[offset]]);
  }
  return std::move(requests.summaries);
}

/// Collective. Extends each link for which `continues(index, next)` holds by the link of `next`, in slices.
/// Returns the greatest load (PathLimits::compute_load) of such links on any rank: 0 if there is none.
template <PathLink Link>
std::uint64_t contract_links(const NodeLayout& layout, const PathLimits& limits, Buffer<Link>& links,
                             std::predicate<LocalIndex, StateId> auto continues) {
  enum Counter { kLookupCount, kHasMore, kLoad };
  const std::size_t capacity = std::min(limits.get_slice_size(sizeof(Link)), links.size());
  Buffer<LocalIndex> indexes(capacity);
  Buffer<StateId> nodes(capacity);
  std::size_t total_count = 0;
  for (LocalIndex index{};;) {
    std::size_t count = 0;
    for (; index < links.size() && count < capacity; ++index) {
      if (links[index].is_final()) continue;
      indexes[count] = index;
      nodes[count] = links[index].next;
      count += continues(index, nodes[count]) ? 1 : 0;
    }
    total_count += count;
    const std::vector<Summary> summaries =
        fetch_links<Link>(layout, links, {nodes.data(), count},
                          {count, index < links.size() ? 1U : 0U, limits.compute_load(total_count)},
                          [&](std::size_t offset, const Link& suffix) {
                            extend_link(layout, indexes[offset], suffix, links[indexes[offset]]);
                          });
    if (sum_summaries(summaries, kHasMore) == 0) return find_max_summary(summaries, kLoad);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
