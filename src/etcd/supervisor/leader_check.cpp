#include "etcd/supervisor/leader_check.h"

#include <spdlog/spdlog.h>

#include "etcd/client/etcd_admin.h"
#include "etcd/client/etcd_gateway.h"
#include "etcd/client/mirror_snapshot.h"
#include "etcd/supervisor/etcd_command.h"

namespace dfamin {
namespace {

constexpr std::chrono::seconds kCallTimeout{5};
/// A member that has had no leader since its start answers no call.
constexpr std::chrono::seconds kLeaderlessTimeout{1};
/// The symbol names of jobs. They are part of a result, but too large for the periodic scrub.
constexpr const char* kSymbolsPrefix = "job/symbols/";
constexpr std::size_t kSymbolRecordsPerPage = 8;
/// Half of the 5,000 log entries that etcd keeps before a snapshot. The rest is for the time after the check.
constexpr std::uint64_t kMaxReplayedEntryCount = 2500;

enum class Comparison : std::uint8_t { kNoAnswer, kEqual, kDifferent, kLeaderDamaged, kFollowerDamaged };

NodeId get_node_id(const KnownMember& member) { return member.address.id; }

/// Returns a status without a leader if `member` does not answer.
MemberStatus poll_member_status(EtcdClient& member, const VoterReport& report) try {
  return fetch_member_status(member, report.has_leader ? kCallTimeout : kLeaderlessTimeout);
} catch (const UnavailableError& error) {
  spdlog::debug("{}", error.what());
  return {};
}

/// Returns nothing if a record fails its checksum.
std::optional<std::vector<KeyValue>> read_records(EtcdClient& member, nlohmann::json request,
                                                  Revision revision) try {
  request["revision"] = std::to_string(revision);
  nlohmann::json reply =
      member.get_gateway().call_method("kv/range", request, {.attempt_timeout = kCallTimeout});
  return decode_range(reply).entries;
} catch (const DamagedMemberError&) {
  return std::nullopt;
}

/// Returns nothing, which is less than any count, if a record fails its checksum.
std::optional<std::size_t> count_symbol_records(EtcdClient& member, Revision revision) {
  nlohmann::json request = encode_prefix(kSymbolsPrefix);
  request["limit"] = std::to_string(kSymbolRecordsPerPage);
  for (std::size_t record_count = 0;;) {
    const auto records = read_records(member, request, revision);
    if (!records) return std::nullopt;
    record_count += records->size();
    if (records->size() < kSymbolRecordsPerPage) return record_count;
    request.update(encode_key(records->back().key + '\0'));
  }
}

Comparison compare_databases(EtcdClient& leader, EtcdClient& follower) try {
  const Revision lower_bound = follower.commit_transaction({}).revision;
  const Revision revision = leader.commit_transaction({}).revision;
  if (revision < lower_bound || revision > follower.commit_transaction({}).revision)
    return Comparison::kDifferent;
  for (const char* prefix : {kMirroredPrefix, kScrubbedPrefix}) {
    const auto follower_records = read_records(follower, encode_prefix(prefix), revision);
    if (!follower_records) return Comparison::kFollowerDamaged;
    const auto leader_records = read_records(leader, encode_prefix(prefix), revision);
    if (!leader_records) return Comparison::kLeaderDamaged;
    if (leader_records != follower_records) return Comparison::kDifferent;
  }
  // No scrub would end a wait for these. A damaged one fails its checksum, or has left the prefix.
  return count_symbol_records(leader, revision) < count_symbol_records(follower, revision)
             ? Comparison::kLeaderDamaged
             : Comparison::kEqual;
} catch (const UnavailableError& error) {
  spdlog::debug("{}", error.what());
  return Comparison::kNoAnswer;
}

}  // namespace

std::uint64_t get_min_copy_index(const VoterReport& peer, LogPosition position) {
  if (position < peer.start_snapshot) return 0;
  const std::uint64_t lag_limit = position.index + kMaxReplayedEntryCount;
  if (position < peer.snapshot) return lag_limit;
  // etcd drops log entries only when it takes a snapshot.
  return std::max(lag_limit, peer.snapshot.index + kEtcdSnapshotEntryCount - kMaxReplayedEntryCount);
}

LeaderCheck check_leader_database(const TransportCredentials& credentials,
                                  const std::vector<KnownMember>& members, std::vector<VoterReport> peers,
                                  std::optional<LogPosition> position) {
  const auto make_client = [&](const VoterReport& peer) {
    const auto member = std::ranges::find(members, peer.node_id, get_node_id);
    return EtcdClient({.endpoints = {member->address.get_etcd_client_url()},
                       .credentials = credentials,
                       .has_high_water_mark = false});
  };
  std::erase_if(peers, [&](const VoterReport& peer) {
    return !peer.is_running || std::ranges::count(members, peer.node_id, get_node_id) == 0;
  });
  std::uint64_t min_index = std::numeric_limits<std::uint64_t>::max();
  // Any of them can be the leader by the time that the member has started.
  for (const VoterReport& peer : peers)
    min_index = std::min(min_index, position ? get_min_copy_index(peer, *position) : 0);
  const auto may_reach_index = [&](const VoterReport& peer) {
    return peer.has_leader || peer.log.position.index >= min_index;
  };
  if (peers.size() < 2 || std::ranges::none_of(peers, may_reach_index)) return {};
  std::ranges::sort(peers, std::greater(), &VoterReport::has_leader);

  EtcdClient first_member = make_client(peers.front());
  const MemberStatus status = poll_member_status(first_member, peers.front());
  const auto leader_report =
      std::ranges::find(peers, status.leader_id, [](const VoterReport& peer) { return peer.log.member_id; });
  if (status.leader_id == 0 || status.raft_index < min_index || leader_report == peers.end()) return {};
  EtcdClient leader = make_client(*leader_report);
  if (poll_member_status(leader, *leader_report).leader_id == 0) return {};

  LeaderCheck check;
  for (const VoterReport& peer : peers) {
    if (peer.node_id == leader_report->node_id) continue;
    EtcdClient follower = make_client(peer);
    // Skips a member that is cut off, or has the history from before a recovery.
    if (poll_member_status(follower, peer).leader_id != status.leader_id) continue;
    const Comparison comparison = compare_databases(leader, follower);
    // Only one database is assumed to be damaged.
    if (comparison == Comparison::kEqual || comparison == Comparison::kFollowerDamaged)
      return {.is_confirmed = true};
    if (comparison == Comparison::kLeaderDamaged) {
      transfer_leadership(leader, peer.log.member_id);
      throw UnavailableError(fmt::format("the etcd database of node {}, the leader, has a damaged record",
                                         leader_report->node_id));
    }
    if (comparison == Comparison::kDifferent) ++check.contradiction_count;
  }
  return check;
}

}  // namespace dfamin
