#include "cluster/membership/metadata_mirror.h"

#include "base/periodic_task.h"
#include "cluster/membership/records.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kVoterCheckInterval = 250ms;
/// A node has two keys, so during a burst of changes all nodes together poll about 2,500 times a second.
constexpr auto kPollPausePerKey = 200us;
constexpr auto kPausePerFailure = 50ms;
constexpr unsigned kMaxPausedFailureCount = 20;
constexpr auto kRelayOutageTimeout = 6s;

}  // namespace

MetadataMirror::MetadataMirror(Transport& transport, VoterDiscovery& discovery,
                               const Registration& registration, Observable<MirrorSnapshot>& snapshots)
    : transport_(transport),
      discovery_(discovery),
      registration_(registration),
      snapshots_(snapshots),
      thread_([this](const std::stop_token& stop_token) { follow_source(stop_token); }) {}

void MetadataMirror::follow_source(const std::stop_token& stop_token) {
  std::optional<PrefixMirror> etcd_mirror;
  auto outage_start_time = Clock::now();
  std::size_t outage_poll_count = 0;
  while (!stop_token.stop_requested()) {
    const std::vector<NodeId> voters = discovery_.list_voter_ids();
    const bool is_voter = voters.empty() || std::ranges::count(voters, transport_.get_node_id()) > 0;
    relay_.expire_polls(is_voter && registration_.is_connected());
    const Clock::duration pause =
        is_voter ? kVoterCheckInterval : poll_voter(voters[voter_index_ % voters.size()], stop_token);
    ++outage_poll_count;
    if (is_voter || failure_count_ == 0 || !registration_.is_connected()) {
      outage_start_time = Clock::now();
      outage_poll_count = 0;
    }
    const bool has_relay_outage = Clock::now() >= outage_start_time + kRelayOutageTimeout;
    is_cut_off_ = has_relay_outage && outage_poll_count > voters.size() / 2;
    if (!is_voter && !has_relay_outage) {
      etcd_mirror.reset();
    } else if (!etcd_mirror) {
      etcd_mirror.emplace(discovery_.get_etcd(), kMirroredPrefix,
                          [this](const MirrorSnapshot::Entries& entries, Revision revision) {
                            adopt_snapshot(snapshots_.get_value()->make_successor(entries, revision));
                          });
    }
    sleep_until(Clock::now() + pause, stop_token);
  }
}

Clock::duration MetadataMirror::poll_voter(NodeId voter, const std::stop_token& stop_token) {
  const auto known = snapshots_.get_value();
  try {
    RelayReply reply = poll_relay(transport_, voter, *known, /*may_wait=*/failure_count_ == 0, stop_token);
    const std::size_t key_count = reply.snapshot ? reply.snapshot->get_entries().size() : 0;
    if (reply.snapshot && !discovery_.accepts_history(decode_history(*reply.snapshot)))
      throw UnavailableError("its snapshot lags, or is of an etcd that was given up");
    if (reply.snapshot) adopt_snapshot(std::move(*reply.snapshot));
    if (reply.is_current) {
      failure_count_ = 0;
      return kPollPausePerKey * key_count;
    }
  } catch (const UnavailableError& error) {
    spdlog::debug("mirror relay: {}", error.what());
  } catch (const std::exception& error) {
    spdlog::error("mirror relay on node {}: {}", voter, error.what());
  }
  ++voter_index_;
  failure_count_ = std::min(failure_count_ + 1, kMaxPausedFailureCount);
  return failure_count_ * kPausePerFailure;
}

void MetadataMirror::adopt_snapshot(MirrorSnapshot snapshot) {
  const std::lock_guard lock(adoption_mutex_);
  if (!snapshot.get_version().supersedes(snapshots_.get_value()->get_version())) return;
  const auto shared_snapshot = std::make_shared<const MirrorSnapshot>(std::move(snapshot));
  relay_.publish_snapshot(shared_snapshot);
  snapshots_.publish_value(shared_snapshot);
}

}  // namespace dfamin
