// What to do with a stopped etcd member. A pure function. Raft assumes that a voter never forgets: one that
// returns with an old disk could form a quorum with voters that never received a write.
//
//   directory              other voters have quorum           they have none
//   intact                 restart; leave if it keeps exiting restart
//   rebooted or replaced   leave, then as if empty            wait for a rebuild, or see legacy_start.h
//   empty                  join as a new learner if desired   wait, unless the whole cluster is new
//   damaged database       leave, then as if empty            leave, which fails
#pragma once

#include "etcd/supervisor/voter_report.h"

namespace dfamin {

struct ClusterState {
  bool is_known = false;  ///< The node has received the membership.
  bool is_connected = false;
  bool is_desired_voter = false;
  bool has_lost_voter = false;  ///< One that is down, and that the coordinator is about to remove.
  bool is_removed = false;      ///< This node is, so it may reach a quorum without being connected.
};

struct MemberObservation {
  VoterReport self;
  std::vector<VoterReport> peers;  ///< Needed unless the directory is intact.
  ClusterState cluster;
  std::vector<NodeId> bootstrap_members;  ///< The initial voters, if this node may still be one of them.
  std::optional<std::uint64_t> confirmed_member_id;  ///< By a quorum; 0 if it has no member on this node.
  unsigned exit_count = 0;                           ///< Since the member last had a leader.
  bool is_damaged = false;
};

struct MemberAction {
  /// kLeave, kJoin and kBootstrap erase the directory; the first two only once a quorum has confirmed it.
  enum Kind : std::uint8_t { kWait, kStayOut, kRestart, kLeave, kJoin, kBootstrap };
  Kind kind = kWait;
  std::string reason;           ///< Of kWait and kLeave.
  std::string bootstrap_token;  ///< Empty if this node generates it.
};

MemberAction choose_member_action(const MemberObservation& observation);

}  // namespace dfamin
