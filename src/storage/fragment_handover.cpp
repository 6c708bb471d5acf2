#include "storage/fragment_handover.h"

#include "base/serialization.h"
#include "base/trailing_bytes.h"

namespace dfamin::storage {
namespace {

/// Of one request. Later requests cover the remainder.
constexpr std::size_t kMaxFragmentCount = 16'384;

std::optional<NodeId> find_holder(std::span<const FragmentHolders> locations, std::uint64_t index) {
  const auto location = std::ranges::find(locations, index, &FragmentHolders::fragment_index);
  return location == locations.end() ? std::nullopt : std::make_optional(location->holders.back());
}

}  // namespace

std::map<NodeId, Bytes> FragmentHandover::make_requests(const PlacementView& view) const {
  const PlacementLog& placement = *view.placement;
  // A node that has just returned is about to get its slots back.
  if (!view.is_settled || !placement.get_topology().contains(node_)) return {};
  std::map<NodeId, std::vector<FragmentId>> fragments_by_holder;
  for (const FragmentId& fragment : disk_.list_fragments()) {
    const Replacements replacements = list_replacements(view, fragment);
    if (std::ranges::any_of(replacements, [&](const auto& replacement) {
          return fragments_by_holder[replacement.first].size() >= kMaxFragmentCount;
        }))
      continue;
    for (const auto& [holder, replacement] : replacements) fragments_by_holder[holder].push_back(replacement);
  }
  std::map<NodeId, Bytes> requests;
  for (const auto& [holder, fragments] : fragments_by_holder) {
    ByteWriter writer;
    writer.write_value(placement.get_digest());
    writer.write_array(fragments);
    requests[holder] = writer.take_bytes();
  }
  return requests;
}

Bytes FragmentHandover::answer_request(ByteSpan request) {
  ByteReader reader(request);
  const std::scoped_lock lock(mutex_);
  const std::shared_ptr<const PlacementLog> placement = tracker_.get_view()->placement;
  if (reader.read_value<std::uint64_t>() != placement->get_digest()) return {};
  const auto fragments = reader.read_array<std::vector<FragmentId>>();
  reject_trailing_bytes(reader, "handover request");
  ByteWriter reply;
  for (const FragmentId& fragment : fragments) {
    if (find_holder(locate_fragments(placement->get_job_log(fragment.job_id), fragment.segment),
                    fragment.index) == node_ &&
        disk_.probe_fragment(fragment).presence == Presence::kStored)
      reply.write_value(fragment);
  }
  return reply.take_bytes();
}

std::size_t FragmentHandover::delete_confirmed_fragments(const PlacementView& view,
                                                         std::map<NodeId, Bytes> replies) {
  std::set<FragmentId> confirmed_fragments;
  for (auto& reply : replies) {
    for (const FragmentId& fragment : std::move(reply.second).reinterpret_as<FragmentId>())
      confirmed_fragments.insert(fragment);
  }
  if (confirmed_fragments.empty()) return 0;
  std::vector<FragmentId> fragments = disk_.list_fragments();
  std::erase_if(fragments, [&](const FragmentId& fragment) {
    const Replacements replacements = list_replacements(view, fragment);
    return replacements.empty() || !std::ranges::all_of(replacements, [&](const auto& replacement) {
             return confirmed_fragments.contains(replacement.second);
           });
  });
  const std::scoped_lock lock(mutex_);
  if (fragments.empty() || tracker_.get_view()->placement->get_digest() != view.placement->get_digest())
    return 0;
  disk_.delete_fragments(fragments);
  return fragments.size();
}

FragmentHandover::Replacements FragmentHandover::list_replacements(const PlacementView& view,
                                                                   const FragmentId& fragment) const {
  const std::vector<FragmentHolders> locations =
      locate_fragments(view.placement->get_job_log(fragment.job_id), fragment.segment);
  const std::optional<NodeId> holder = find_holder(locations, fragment.index);
  if (holder == node_) return {};
  // This copy may stand for the fragment of another slot. See FragmentDisk.
  if (get_locator(fragment.segment).data_count == 1 &&
      std::ranges::any_of(locations, [&](const auto& location) { return location.holders.back() == node_; }))
    return {};
  Replacements replacements;
  for (const FragmentHolders& location : locations) {
    // The slot of a retired node stays vacant only if the others survive each tolerated loss.
    if (holder ? location.fragment_index != fragment.index
               : view.placement->get_roster().retired_nodes.contains(location.holders.back()))
      continue;
    if (!view.healthy_nodes.contains(location.holders.back())) return {};
    replacements.emplace_back(location.holders.back(),
                              FragmentId{fragment.job_id, fragment.segment, location.fragment_index});
  }
  return replacements;
}

}  // namespace dfamin::storage
