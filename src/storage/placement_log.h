#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/roster.h"

namespace dfamin::storage {

struct PlacementEvent {
  enum class Kind : std::uint32_t {
    kJoin,
    kLeave,
    kSpreadByPosition,  ///< Names no node. From its version on, the layout is kByDomainAndPosition.
    kAdoptLossModel,    ///< Likewise for kByLossModel.
    kSuspend,           ///< The node has been down for long, but remains a member.
    kAdoptMarginRule,   ///< Like kAdoptLossModel, for kByMargin.
    kRetire,            ///< See Roster::retired_nodes.
    kEvacuate,          ///< Names no node. See Roster::is_evacuation.
    kMarkFull,          ///< See Roster::full_nodes.
    kUnmarkFull,
    kAdoptWorstLossRule,  ///< Like kAdoptLossModel, for kByWorstLoss.
  };

  std::uint32_t version = 0;  ///< From 1. The events of one membership change have the same version.
  Kind kind = Kind::kJoin;
  NodeId node = 0;
  FailureDomains domains;

  bool operator==(const PlacementEvent&) const = default;
};

/// By job ID, the encoded list of each FormerPlacement of the jobs that come from another history.
using FormerPlacementsByJob = std::map<std::uint64_t, std::string>;

/// The history of the nodes that store fragments, and the only shared metadata of storage. Each version has
/// its own stripes, which later versions adapt, so that a version and a stripe index locate a segment
/// forever. Immutable and thread-safe.
class PlacementLog {
 public:
  /// Parses a result of encode_extended, or the empty string as version 0. Throws CorruptDataError or
  /// UnsupportedVersionError.
  explicit PlacementLog(std::string_view encoded = {}, const FormerPlacementsByJob& former_placements = {});

  /// Returns the log that locates the segments of the job. That of a job with former placements continues
  /// them by the versions of this log, so it has the same roster, but other version numbers.
  const PlacementLog& get_job_log(std::uint64_t job_id) const;
  bool has_job_log(std::uint64_t job_id) const { return job_logs_.contains(job_id); }

  /// Continues from the stripes that `earlier` has computed, if it is a prefix of this log. Call it before
  /// this log is shared.
  void reuse_stripes(const PlacementLog& earlier);

  /// Returns the encoding of this log followed by `events` as the next version.
  std::string encode_extended(std::span<const PlacementEvent> events) const;

  std::uint32_t get_version() const { return events_.empty() ? 0 : events_.back().version; }
  /// Differs between logs, and with their job logs, even if a rollback of etcd has given them the same
  /// version.
  std::uint64_t get_digest() const { return digest_; }
  std::span<const PlacementEvent> get_events() const { return events_; }
  const Roster& get_roster() const { return roster_; }
  const Topology& get_topology() const { return roster_.topology; }
  StripeLayout get_layout(std::uint32_t version) const;
  /// Each return after an outage counts too.
  std::size_t count_joins(NodeId node) const {
    return join_counts_.contains(node) ? join_counts_.at(node) : 0;
  }
  bool has_ever_joined(NodeId node) const { return join_counts_.contains(node); }

  /// The stripes of `version` with their current holders. Requires 1 <= `version` <= get_version().
  const std::vector<Stripe>& get_stripes(std::uint32_t version) const;
  /// Returns null if this log has no such stripe: it is too old, or the reference is of a diverged log.
  const Stripe* find_stripe(std::uint32_t version, std::uint32_t stripe_index) const;

 private:
  /// The stripes of one version, adapted to all versions up to `replayed_version`.
  struct Replay {
    std::uint32_t replayed_version = 0;
    std::shared_ptr<const std::vector<Stripe>> stripes;
  };

  /// Returns the encoding of this log followed by the versions of `successor` from `first_version` on.
  std::string encode_continued(const PlacementLog& successor, std::uint32_t first_version) const;
  Replay replay_events(std::uint32_t version, const Replay& earlier) const;

  std::vector<PlacementEvent> events_;
  std::uint64_t digest_ = 0;
  Roster roster_;
  std::map<NodeId, std::size_t> join_counts_;
  std::map<StripeLayout, std::uint32_t> first_versions_;  ///< Of each layout that an event has adopted.
  std::map<std::uint64_t, std::shared_ptr<PlacementLog>> job_logs_;
  mutable std::mutex mutex_;  ///< Guards `replays_`, and is not held during a replay.
  mutable std::map<std::uint32_t, Replay> replays_;
};

}  // namespace dfamin::storage
