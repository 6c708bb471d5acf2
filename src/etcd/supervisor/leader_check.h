// etcd's leader sends its database file to a member that joins or lags far behind. If that file is damaged,
// the two copies confirm each other's replies. So the receiver first compares it with that of another voter.
#pragma once

#include "etcd/supervisor/start_gate.h"

namespace dfamin {

/// Returns the length of the Raft log from which the member of `peer`, as the leader, may send its database
/// to a member whose log ends at `position`.
std::uint64_t get_min_copy_index(const VoterReport& peer, LogPosition position);

/// Has its default values unless the leader and another voter answer.
struct LeaderCheck {
  bool is_confirmed = false;
  std::size_t contradiction_count = 0;  ///< Of voters whose database differs from that of the leader.
};

/// `peers` are the reports of `members`. Compares nothing if the leader would replay its log to a member
/// whose log ends at `position`, which is empty for a join. A leader whose records fail their checksums is
/// made to hand over, and UnavailableError is thrown.
LeaderCheck check_leader_database(const TransportCredentials& credentials,
                                  const std::vector<KnownMember>& members, std::vector<VoterReport> peers,
                                  std::optional<LogPosition> position);

}  // namespace dfamin
