#pragma once

#include <map>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/stripe.h"

namespace dfamin::storage {

struct PlacementEvent {
  enum class Kind : std::uint32_t {
    kJoin,
    kLeave,
    kSpreadByPosition,  ///< Names no node. From its version on, the layout is kByDomainAndPosition.
    kAdoptLossModel,    ///< Likewise for kByLossModel.
    kSuspend,           ///< The node gives up its slots because it is down, but remains a member.
  };

  std::uint32_t version = 0;  ///< From 1. The events of one membership change have the same version.
  Kind kind = Kind::kJoin;
  NodeId node = 0;
  FailureDomains domains;

  bool operator==(const PlacementEvent&) const = default;
};

/// The history of the nodes that store fragments, and the only shared metadata of storage. Each version has
/// its own stripes, which later versions adapt, so that a version and a stripe index locate a segment
/// forever. Immutable and thread-safe.
class PlacementLog {
 public:
  /// Parses a result of encode_extended, or the empty string as version 0. Throws CorruptDataError or
  /// UnsupportedVersionError.
  explicit PlacementLog(std::string_view encoded = {});

  /// Continues from the stripes that `earlier` has computed, if it is a prefix of this log. Call it before
  /// this log is shared.
  void reuse_stripes(const PlacementLog& earlier);

  /// Returns the encoding of this log followed by `events` as the next version.
  std::string encode_extended(std::span<const PlacementEvent> events) const;

  std::uint32_t get_version() const { return events_.empty() ? 0 : events_.back().version; }
  const Topology& get_topology() const { return topology_; }
  const Topology& get_suspended_nodes() const { return suspended_nodes_; }
  StripeLayout get_layout(std::uint32_t version) const;
  bool has_ever_joined(NodeId node) const;

  /// The stripes of `version` with their current holders. Requires 1 <= `version` <= get_version().
  const std::vector<Stripe>& get_stripes(std::uint32_t version) const;

 private:
  /// The stripes of one version, adapted to all versions up to `replayed_version`.
  struct Replay {
    std::uint32_t replayed_version = 0;
    std::shared_ptr<const std::vector<Stripe>> stripes;
  };

  Replay replay_events(std::uint32_t version, const Replay& earlier) const;

  std::vector<PlacementEvent> events_;
  Topology topology_;
  Topology suspended_nodes_;
  std::uint32_t first_spread_version_ = UINT32_MAX;      ///< Of the kSpreadByPosition event.
  std::uint32_t first_loss_model_version_ = UINT32_MAX;  ///< Of the kAdoptLossModel event.
  mutable std::mutex mutex_;  ///< Guards `replays_`, and is not held during a replay.
  mutable std::map<std::uint32_t, Replay> replays_;
};

}  // namespace dfamin::storage
