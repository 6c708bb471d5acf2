// What the nodes tell each other about their etcd members, and pure functions of such reports.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/disk_state.h"
#include "config/formation_record.h"
#include "etcd/supervisor/raft_log.h"

namespace dfamin {

struct KnownMember {
  NodeAddress address;
  std::uint64_t member_id = 0;  ///< 0 until the new cluster has elected its first leader.
  bool is_learner = false;

  bool operator==(const KnownMember&) const = default;
};

/// What a node tells its peers about its etcd member.
struct VoterReport {
  NodeId node_id = 0;
  std::uint64_t incarnation = 0;
  DiskState disk = DiskState::kEmpty;
  bool is_running = false;
  bool has_leader = false;
  bool has_joined = false;  ///< The node has reached a working etcd cluster at some time.
  RaftLogSummary log;       ///< The position is current only if the member has no leader.
  std::vector<KnownMember> members;
  std::string bootstrap_token;  ///< Set if the member took part in creating the cluster.
  std::vector<std::uint64_t> bootstrap_incarnations;  ///< The processes for which the token was generated.
  /// The operator vouches that the absent initial voters are new. Lasts for one decision of this node.
  bool is_bootstrap_requested = false;
  /// The node could not tell a later first start from this one, so only the operator may form the cluster.
  bool needs_bootstrap_request = false;
  bool has_only_unnamed_marker = false;  ///< So `has_joined` may refer to an earlier cluster.
  VoterList recorded_voters;  ///< From outside the data directory, so they may be newer than `members`.
  std::vector<NodeAddress>
      added_seeds;                   ///< Of `cluster add`, if node.toml may be newer than `recorded_voters`.
  bool are_voters_restored = false;  ///< Even `recorded_voters` is a copy of unknown age.
  bool has_stored_records = false;   ///< The node has records from which etcd can be rebuilt.
  bool is_connected = false;         ///< The node holds its lease.
  bool is_vote_overdue = false;      ///< The node reaches a quorum, but its member has long been outside it.
  bool is_voting = false;            ///< The member has a leader, even if the node holds no lease.
  bool is_damaged = false;           ///< The member's database differs from those of the others.
};

bool has_node(const std::vector<KnownMember>& members, NodeId node_id);

/// Whether only the operator's directory can show that the cluster has not grown since the backup of `self`.
bool needs_voter_confirmation(const VoterReport& self, const std::vector<VoterReport>& peers);

/// Returns the members of the most recent list, and the nodes that may have become voters after it.
std::vector<KnownMember> list_possible_members(const VoterReport& self,
                                               const std::vector<VoterReport>& peers);

/// Whether the node shows no sign of a working cluster. A reinstalled machine shows none either, so only all
/// initial voters together prove a first start.
bool is_voter_new(const VoterReport& report);

/// Returns the report with the most recent member list.
const VoterReport& find_newest_report(const VoterReport& self, const std::vector<VoterReport>& peers);

}  // namespace dfamin
