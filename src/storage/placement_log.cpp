#include "storage/placement_log.h"

#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/format_version.h"
#include "base/former_placement.h"
#include "base/serialization.h"
#include "base/trailing_bytes.h"
#include "storage/slot_reassignment.h"

namespace dfamin::storage {
namespace {

using Kind = PlacementEvent::Kind;

/// Version 1 ends with the event kind kLeave, version 2 with kSpreadByPosition, version 3 with kSuspend, and
/// version 4 with kUnmarkFull.
constexpr FormatVersion kFormat{"placement log", 5, 1};

void apply_event(const PlacementEvent& event, Roster& roster) {
  if (event.kind == Kind::kEvacuate) roster.is_evacuation = true;
  if (event.kind == Kind::kMarkFull) roster.full_nodes.insert(event.node);
  if (event.kind == Kind::kUnmarkFull) roster.full_nodes.erase(event.node);
  if (event.kind != Kind::kJoin && event.kind != Kind::kLeave && event.kind != Kind::kSuspend &&
      event.kind != Kind::kRetire)
    return;
  roster.topology.erase(event.node);
  roster.suspended_nodes.erase(event.node);
  roster.retired_nodes.erase(event.node);
  if (event.kind == Kind::kJoin) roster.topology[event.node] = event.domains;
  if (event.kind == Kind::kSuspend) roster.suspended_nodes[event.node] = event.domains;
  if (event.kind == Kind::kRetire) roster.retired_nodes.insert(event.node);
}

/// Applies the prefix of `events` up to `version`, and returns the remainder.
std::span<const PlacementEvent> advance_roster(Roster& roster, std::span<const PlacementEvent> events,
                                               std::uint32_t version) {
  for (std::uint32_t previous = 0; !events.empty() && events[0].version <= version;
       events = events.subspan(1)) {
    if (std::exchange(previous, events[0].version) != events[0].version) roster.is_evacuation = false;
    apply_event(events[0], roster);
  }
  return events;
}

std::optional<StripeLayout> find_adopted_layout(Kind kind) {
  if (kind == Kind::kSpreadByPosition) return StripeLayout::kByDomainAndPosition;
  if (kind == Kind::kAdoptLossModel) return StripeLayout::kByLossModel;
  if (kind == Kind::kAdoptMarginRule) return StripeLayout::kByMargin;
  if (kind == Kind::kAdoptWorstLossRule) return StripeLayout::kByWorstLoss;
  return std::nullopt;
}

std::string encode_events(const std::vector<PlacementEvent>& events) {
  ByteWriter writer;
  writer.write_value(kFormat.current);
  writer.write_array(events);
  return std::string(view_as_text(writer.take_bytes()));
}

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): a job log has no job logs.
PlacementLog::PlacementLog(std::string_view encoded, const FormerPlacementsByJob& former_placements) {
  if (encoded.empty()) return;
  ByteReader reader(view_as_bytes(encoded));
  kFormat.require_readable(reader.read_value<std::uint32_t>());
  events_ = reader.read_array<std::vector<PlacementEvent>>();
  reject_trailing_bytes(reader, kFormat.name);
  digest_ = XXH3_64bits(encoded.data(), encoded.size());
  advance_roster(roster_, events_, UINT32_MAX);
  for (const PlacementEvent& event : events_) {
    if (const auto layout = find_adopted_layout(event.kind))
      first_versions_.try_emplace(*layout, event.version);
    if (event.kind == Kind::kJoin) ++join_counts_[event.node];
  }
  std::map<std::string_view, std::shared_ptr<PlacementLog>> distinct_logs;
  for (const auto& [job_id, encoded_placements] : former_placements) {
    std::shared_ptr<PlacementLog>& log = distinct_logs[encoded_placements];
    if (!log) {
      const std::vector<FormerPlacement> placements = decode_former_placements(encoded_placements);
      log = std::make_shared<PlacementLog>(placements.at(0).encoded_log);
      for (std::size_t index = 1; index <= placements.size(); ++index) {
        const PlacementLog successor(index < placements.size() ? placements[index].encoded_log : encoded);
        log = std::make_shared<PlacementLog>(
            log->encode_continued(successor, std::max(placements[index - 1].successor_version, 1U)));
      }
    }
    job_logs_[job_id] = log;
    digest_ = XXH3_64bits_withSeed(&job_id, sizeof job_id, digest_ ^ log->digest_);
  }
}

const PlacementLog& PlacementLog::get_job_log(std::uint64_t job_id) const {
  const auto log = job_logs_.find(job_id);
  return log == job_logs_.end() ? *this : *log->second;
}

/// The roster of `first_version` takes one version: all nodes leave, and then all events up to it apply.
std::string PlacementLog::encode_continued(const PlacementLog& successor, std::uint32_t first_version) const {
  std::vector<PlacementEvent> events = events_;
  if (successor.get_version() < first_version) return encode_events(events);
  const std::uint32_t next_version = get_version() + 1;
  std::set<NodeId> nodes;
  for (const PlacementEvent& event : events_) nodes.insert(event.node);
  for (const NodeId node : nodes) {
    for (const Kind kind : {Kind::kLeave, Kind::kUnmarkFull}) events.push_back({next_version, kind, node});
  }
  for (const PlacementEvent& event : successor.events_) {
    if (event.kind != Kind::kEvacuate || event.version >= first_version)
      events.emplace_back(event).version =
          next_version + std::max(event.version, first_version) - first_version;
  }
  return encode_events(events);
}

// NOLINTNEXTLINE(misc-no-recursion): a job log has no job logs.
void PlacementLog::reuse_stripes(const PlacementLog& earlier) {
  for (const auto& [job_id, log] : job_logs_) log->reuse_stripes(earlier.get_job_log(job_id));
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
  return encode_events(extended);
}

StripeLayout PlacementLog::get_layout(std::uint32_t version) const {
  StripeLayout latest = StripeLayout::kByDomain;
  for (const auto& [layout, first_version] : first_versions_) {
    if (first_version <= version) latest = layout;
  }
  return latest;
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

const Stripe* PlacementLog::find_stripe(std::uint32_t version, std::uint32_t stripe_index) const {
  if (version == 0 || version > get_version()) return nullptr;
  const std::vector<Stripe>& stripes = get_stripes(version);
  return stripe_index < stripes.size() ? &stripes[stripe_index] : nullptr;
}

PlacementLog::Replay PlacementLog::replay_events(std::uint32_t version, const Replay& earlier) const {
  Roster roster;
  std::vector<Stripe> stripes = earlier.stripes ? *earlier.stripes : std::vector<Stripe>();
  std::span<const PlacementEvent> events = events_;
  for (std::uint32_t current = std::max(version, earlier.replayed_version + 1); current <= get_version();
       ++current) {
    events = advance_roster(roster, events, current);
    const StripeLayout layout = get_layout(current);
    if (layout >= StripeLayout::kByMargin) {
      if (current == version) stripes = build_member_stripes(roster, layout);
      if (current != version) reassign_slots(stripes, roster, version, layout);
    } else {
      if (current == version) stripes = build_stripes(roster.topology, layout, roster.suspended_nodes);
      if (current != version) adapt_stripes(stripes, roster.topology, layout, roster.suspended_nodes);
    }
  }
  return {get_version(), std::make_shared<std::vector<Stripe>>(std::move(stripes))};
}

}  // namespace dfamin::storage
