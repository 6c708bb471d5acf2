// etcd's leader sends its database file to a member that joins or lags far behind. If that file is damaged,
// the two copies confirm each other's replies. So the receiver first compares it with that of another voter.
#pragma once

#include "etcd/supervisor/start_gate.h"

namespace dfamin {

/// Half of the 5,000 log entries that etcd keeps for a lagging member.
inline constexpr std::uint64_t kMaxReplayedEntryCount = 2500;

/// Has its default values unless the leader and another voter answer.
struct LeaderCheck {
  bool is_confirmed = false;
  std::size_t contradiction_count = 0;  ///< Of voters whose database differs from that of the leader.
};

/// `peers` are the reports of `members`. Compares nothing while the Raft log is shorter than `min_index`. A
/// leader whose records fail their checksums is made to hand over, and UnavailableError is thrown.
LeaderCheck check_leader_database(const TransportCredentials& credentials,
                                  const std::vector<KnownMember>& members, std::vector<VoterReport> peers,
                                  std::uint64_t min_index);

}  // namespace dfamin
