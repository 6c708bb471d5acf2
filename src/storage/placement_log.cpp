#include "storage/placement_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/serialization.h"

namespace dfamin::storage {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

void apply_event(const PlacementEvent& event, Topology& topology) {
  if (event.kind == PlacementEvent::Kind::kJoin) {
    topology[event.node] = event.domains;
  } else {
    topology.erase(event.node);
  }
}

}  // namespace

PlacementLog::PlacementLog(std::string_view encoded) {
  if (encoded.empty()) return;
  ByteReader reader(view_as_bytes(encoded));
  if (const auto format_version = reader.read_value<std::uint32_t>(); format_version != kFormatVersion) {
    throw CorruptDataError(
        fmt::format("placement log has format version {}, expected {}", format_version, kFormatVersion));
  }
  events_ = reader.read_array<std::vector<PlacementEvent>>();
  for (const PlacementEvent& event : events_) apply_event(event, topology_);
}

std::string PlacementLog::encode_extended(std::span<const PlacementEvent> events) const {
  std::vector<PlacementEvent> extended = events_;
  for (const PlacementEvent& event : events) extended.emplace_back(event).version = get_version() + 1;
  ByteWriter writer;
  writer.write_value(kFormatVersion);
  writer.write_array(extended);
  return std::string(view_as_text(writer.take_bytes()));
}

bool PlacementLog::has_ever_joined(NodeId node) const {
  return std::ranges::find(events_, node, &PlacementEvent::node) != events_.end();
}

const std::vector<Stripe>& PlacementLog::get_stripes(std::uint32_t version) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Stripe>& stripes = stripe_cache_[version];
  if (stripes.empty()) stripes = replay_events(version);
  return stripes;
}

std::vector<Stripe> PlacementLog::replay_events(std::uint32_t version) const {
  Topology topology;
  std::vector<Stripe> stripes;
  auto event = events_.begin();
  for (std::uint32_t current = version; current <= get_version(); ++current) {
    for (; event != events_.end() && event->version <= current; ++event) apply_event(*event, topology);
    if (current == version) {
      stripes = build_stripes(topology);
    } else {
      adapt_stripes(stripes, topology);
    }
  }
  return stripes;
}

}  // namespace dfamin::storage
