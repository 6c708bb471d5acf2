#pragma once

#include "base/sort.h"
#include "refine/paths/contraction.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective: two exchanges. One rank makes the links of the `indexes` of all ranks final. Requires that
/// their links lead only to such nodes.
template <PathLink Link>
void follow_gathered_paths(const NodeLayout& layout, std::span<const LocalIndex> indexes,
                           Buffer<Link>& links) {
  struct NodeLink {
    PackedUint64 node;  ///< Leaves no padding before any link.
    Link link;
  };
  const Shard& shard = layout.get_shard();
  const Rank solver = shard.rank_count / 2;  // Rank 0 has other duties.
  Outbox<NodeLink> outbox(shard.rank_count);
  for (const LocalIndex index : indexes) outbox[solver].push_back({layout.get_node(index), links[index]});
  outbox = exchange_records(shard.communicator, outbox).messages;

  Buffer<SortKey<StateId, std::uint32_t>> nodes;  // With their offsets in `gathered`.
  Buffer<Link> gathered;
  std::vector<std::size_t> offsets{0};
  for (Buffer<NodeLink>& message : outbox) {
    for (const NodeLink& entry : std::exchange(message, {})) {
      nodes.push_back({to_id(entry.node), narrow_cast(gathered.size())});
      gathered.push_back(entry.link);
    }
    offsets.push_back(nodes.size());
  }
  sort_keys(nodes);
  for (Link& link : gathered) {
    if (!link.is_final())
      link.next =
          StateId{std::ranges::lower_bound(nodes, SortKey<StateId, std::uint32_t>(link.next, 0))->get_low()};
  }
  std::vector<StateId> first_nodes(shard.rank_count + 1, 0);
  std::fill(first_nodes.begin() + solver + 1, first_nodes.end(), to_id(nodes.size()));
  follow_local_paths(NodeLayout(shard, std::move(first_nodes)), gathered);

  Outbox<Link> replies(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank)
    replies[rank].append(std::span(gathered).subspan(offsets[rank], offsets[rank + 1] - offsets[rank]));
  const Buffer<Link> results = std::move(exchange_records(shard.communicator, replies).messages[solver]);
  for (std::size_t offset = 0; offset < indexes.size(); ++offset) links[indexes[offset]] = results[offset];
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
