// etcd's membership and maintenance calls. All throw UnavailableError.
#pragma once

#include "base/clock.h"
#include "config/node_config.h"
#include "etcd/client/etcd_client.h"

namespace dfamin {

/// A voter is replaced by adding its successor first.
inline constexpr std::size_t kMaxEtcdMemberCount = kMaxVoterCount + 1;

struct EtcdMember {
  std::uint64_t id = 0;
  std::string peer_url;
  bool is_learner = false;
};

struct MemberStatus {
  std::uint64_t member_id = 0;
  std::uint64_t leader_id = 0;  ///< 0 if the member has no leader.
  bool is_learner = false;
  bool has_space_alarm = false;
  Revision revision = 0;
  std::uint64_t database_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t raft_index = 0;
};

inline constexpr std::uint64_t kEtcdQuotaBytes = std::uint64_t{2} << 30;

inline constexpr std::chrono::seconds kMaxRemovalPlanAge{5};

std::vector<EtcdMember> list_members(EtcdClient& etcd);
/// Returns all members, including the new one.
std::vector<EtcdMember> add_learner(EtcdClient& etcd, const std::string& peer_url);
/// Fails until the learner has caught up.
void promote_learner(EtcdClient& etcd, std::uint64_t member_id);
/// Sends nothing after `deadline`. etcd has no conditional removal, so only that bounds the age of a
/// decision.
void remove_member(EtcdClient& etcd, std::uint64_t member_id, Clock::time_point deadline);

void transfer_leadership(EtcdClient& leader, std::uint64_t successor_id);

/// Returns once a quorum has committed a log entry and the member in use has applied it.
void confirm_quorum(EtcdClient& etcd);

MemberStatus fetch_member_status(EtcdClient& member, std::optional<std::chrono::milliseconds> timeout = {});

/// Returns whether the member at `endpoint` has another revision than two other members at the same position
/// of the Raft log, and no member that answers has the same.
bool has_deviating_revision(EtcdClient& cluster, const std::string& endpoint);

/// Returns whether the entries of `member` under `prefix` fail their checksums, or differ from those of two
/// others.
bool is_database_damaged(EtcdClient& member, EtcdClient& cluster, const std::string& prefix);

enum class Maintenance : std::uint8_t { kNone, kCompact, kDefragment, kClearAlarms };

/// A space alarm blocks all writes, and outlives the member that raised it. So any member with free space
/// clears all of them; a member that is still full raises its own again. Routine compaction is etcd's own
/// job.
Maintenance choose_maintenance(const MemberStatus& status, std::uint64_t quota_bytes);

void maintain_database(EtcdClient& member, const MemberStatus& status,
                       std::uint64_t quota_bytes = kEtcdQuotaBytes);

}  // namespace dfamin
