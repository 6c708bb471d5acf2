#include "storage/inventory.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/serialization.h"
#include "base/trailing_bytes.h"

namespace dfamin::storage {
namespace {

/// Independent of the order of `segments`.
std::uint64_t compute_digest(std::span<const FragmentId> segments) {
  std::uint64_t digest = 0;
  for (const FragmentId& fragment : segments) digest += XXH3_64bits(&fragment.segment, sizeof(SegmentRef));
  return digest;
}

}  // namespace

Inventory::Inventory(const PlacementLog& placement, std::span<const FragmentId> fragments)
    : placement_version_(placement.get_version()) {
  std::vector<NodeId> holders;
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    const SegmentRef& segment = fragments[index].segment;
    if (index > 0 && segment == fragments[index - 1].segment) continue;
    holders.clear();
    for (const FragmentHolders& fragment :
         locate_fragments(placement.get_job_log(fragments[index].job_id), segment)) {
      holders.insert(holders.end(), fragment.holders.begin(), fragment.holders.end());
    }
    std::ranges::sort(holders);
    segments_by_holders_[holders].push_back(fragments[index]);
  }
}

std::set<NodeId> Inventory::list_holders() const {
  std::set<NodeId> holders;
  for (const auto& entry : segments_by_holders_) holders.insert(entry.first.begin(), entry.first.end());
  return holders;
}

Bytes Inventory::make_request(NodeId peer) const {
  std::vector<std::uint64_t> digests;
  for (const auto& group : list_shared_segments(peer)) digests.push_back(compute_digest(group.second));
  std::ranges::sort(digests);
  ByteWriter writer;
  writer.write_value(placement_version_);
  writer.write_array(digests);
  return writer.take_bytes();
}

Bytes Inventory::answer_request(NodeId peer, ByteSpan request) const {
  ByteReader reader(request);
  if (const auto version = reader.read_value<std::uint32_t>(); version != placement_version_) {
    throw UnavailableError(fmt::format("placement version is {}, expected {}", version, placement_version_));
  }
  const auto digests = reader.read_array<std::vector<std::uint64_t>>();
  reject_trailing_bytes(reader, "inventory request");
  Buffer<FragmentId> reply;
  for (const auto& group : list_shared_segments(peer)) {
    if (!std::ranges::binary_search(digests, compute_digest(group.second))) reply.append(group.second);
  }
  return std::move(reply).reinterpret_as<std::byte>();
}

std::map<SegmentGroup, std::vector<FragmentId>> Inventory::list_shared_segments(NodeId peer) const {
  std::map<SegmentGroup, std::vector<FragmentId>> groups;
  for (const auto& [holders, segments] : segments_by_holders_) {
    if (!std::ranges::binary_search(holders, peer)) continue;
    for (const FragmentId& fragment : segments) groups[fragment.get_group()].push_back(fragment);
  }
  return groups;
}

}  // namespace dfamin::storage
