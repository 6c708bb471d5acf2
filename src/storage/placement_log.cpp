#include "storage/placement_log.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/serialization.h"

namespace dfamin::storage {
namespace {

/// Version 1 has no kSpreadByPosition event, and version 2 neither kAdoptLossModel nor kSuspend.
constexpr FormatVersion kFormat{"placement log", 3, 1};

void apply_event(const PlacementEvent& event, Topology& topology, Topology& suspended_nodes) {
  using Kind = PlacementEvent::Kind;
  if (event.kind != Kind::kJoin && event.kind != Kind::kLeave && event.kind != Kind::kSuspend) return;
  topology.erase(event.node);
  suspended_nodes.erase(event.node);
  if (event.kind != Kind::kLeave)
    (event.kind == Kind::kJoin ? topology : suspended_nodes)[event.node] = event.domains;
}

}  // namespace

PlacementLog::PlacementLog(std::string_view encoded) {
  if (encoded.empty()) return;
  ByteReader reader(view_as_bytes(encoded));
  kFormat.require_readable(reader.read_value<std::uint32_t>());
  events_ = reader.read_array<std::vector<PlacementEvent>>();
  for (const PlacementEvent& event : events_) {
    apply_event(event, topology_, suspended_nodes_);
    if (event.kind == PlacementEvent::Kind::kSpreadByPosition)
      first_spread_version_ = std::min(first_spread_version_, event.version);
    if (event.kind == PlacementEvent::Kind::kAdoptLossModel)
      first_loss_model_version_ = std::min(first_loss_model_version_, event.version);
  }
}

void PlacementLog::reuse_stripes(const PlacementLog& earlier) {
  const auto [earlier_event, event] = std::ranges::mismatch(earlier.events_, events_);
  if (earlier_event != earlier.events_.end() ||
      (event != events_.end() && event->version <= earlier.get_version()))
    return;
  const std::scoped_lock lock(earlier.mutex_);
  replays_ = earlier.replays_;
}

std::string PlacementLog::encode_extended(std::span<const PlacementEvent> events) const {
  std::vector<PlacementEvent> extended = events_;
  for (const PlacementEvent& event : events) extended.emplace_back(event).version = get_version() + 1;
  ByteWriter writer;
  writer.write_value(kFormat.current);
  writer.write_array(extended);
  return std::string(view_as_text(writer.take_bytes()));
}

StripeLayout PlacementLog::get_layout(std::uint32_t version) const {
  if (version >= first_loss_model_version_) return StripeLayout::kByLossModel;
  return version < first_spread_version_ ? StripeLayout::kByDomain : StripeLayout::kByDomainAndPosition;
}

bool PlacementLog::has_ever_joined(NodeId node) const {
  return std::ranges::any_of(events_, [&](const PlacementEvent& event) {
    return event.kind == PlacementEvent::Kind::kJoin && event.node == node;
  });
}

const std::vector<Stripe>& PlacementLog::get_stripes(std::uint32_t version) const {
  std::unique_lock lock(mutex_);
  Replay& cached = replays_[version];
  const auto is_current = [&] { return cached.stripes && cached.replayed_version == get_version(); };
  if (is_current()) return *cached.stripes;
  const Replay earlier = cached;
  lock.unlock();
  Replay replay = replay_events(version, earlier);
  lock.lock();
  // Another thread may have returned a reference to its result.
  if (!is_current()) cached = std::move(replay);
  return *cached.stripes;
}

PlacementLog::Replay PlacementLog::replay_events(std::uint32_t version, const Replay& earlier) const {
  Topology topology;
  Topology suspended_nodes;
  std::vector<Stripe> stripes = earlier.stripes ? *earlier.stripes : std::vector<Stripe>();
  auto event = events_.begin();
  for (std::uint32_t current = std::max(version, earlier.replayed_version + 1); current <= get_version();
       ++current) {
    for (; event != events_.end() && event->version <= current; ++event)
      apply_event(*event, topology, suspended_nodes);
    if (current == version) {
      stripes = build_stripes(topology, get_layout(current), suspended_nodes);
    } else {
      adapt_stripes(stripes, topology, get_layout(current), suspended_nodes);
    }
  }
  return {get_version(), std::make_shared<std::vector<Stripe>>(std::move(stripes))};
}

}  // namespace dfamin::storage
