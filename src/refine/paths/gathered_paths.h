#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "refine/paths/contraction.h"
#include "refine/split/sections.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective: one exchange, in which each rank announces the links of its `indexes`. Makes all `links`
/// final. Requires that they lead only to announced nodes.
template <PathLink Link>
void follow_gathered_paths(const NodeLayout& layout, std::span<const LocalIndex> indexes,
                           Buffer<Link>& links) {
  const Shard& shard = layout.get_shard();
  Buffer<PackedId> nodes;
  Buffer<Link> section;
  for (const LocalIndex index : indexes) {
    nodes.push_back(layout.get_node(index));
    section.push_back(links[index]);
  }
  Bytes announcement;
  if (!indexes.empty()) {
    append_section(announcement, nodes);
    append_section(announcement, section);
  }
  Delivery<std::byte> delivery = shard.communicator.exchange_bytes(
      std::vector<Bytes>(shard.rank_count), 0, {.summary = {indexes.size()}, .announcement = announcement});

  Buffer<Link> gathered;
  gathered.reserve(sum_summaries(delivery.summaries, 0));
  boost::unordered_flat_map<StateId, std::uint32_t> offsets(gathered.capacity());  // By node, in `gathered`.
  for (Bytes& bytes : delivery.announcements) {
    ByteReader reader(bytes);
    read_section(reader, nodes);
    read_section(reader, section);
    for (const StateId node : nodes) offsets.emplace(node, narrow_cast(offsets.size()));
    gathered.append(section);
    bytes = {};
  }
  const auto find_offset = [&](StateId node) {
    const auto entry = offsets.find(node);
    if (entry == offsets.end() || entry->second >= gathered.size())
      throw CorruptDataError("a link leads to a node that no rank has announced");
    return entry->second;
  };
  for (Link& link : gathered) {
    if (!link.is_final()) link.next = StateId{find_offset(link.next)};
  }
  std::vector<StateId> first_nodes(shard.rank_count + 1, 0);
  std::fill(first_nodes.begin() + shard.rank + 1, first_nodes.end(), to_id(gathered.size()));
  follow_local_paths(NodeLayout(shard, std::move(first_nodes)), gathered);

  for (const LocalIndex index : indexes) links[index] = gathered[find_offset(layout.get_node(index))];
  for (Link& link : links) {
    if (!link.is_final()) link.append_path(gathered[find_offset(link.next)]);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
