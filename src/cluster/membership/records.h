// The cluster module's etcd keys and their JSON values.
#pragma once

#include "cluster/membership/cluster_view.h"
#include "config/node_files.h"
#include "etcd/client/mirror_snapshot.h"

namespace dfamin {

inline constexpr const char* kViewPrefix = "mirrored/cluster/v1/";
static_assert(std::string_view(kViewPrefix).starts_with(kMirroredPrefix));
inline constexpr const char* kNodePrefix = "mirrored/cluster/v1/node/";        // NodeInfo.
inline constexpr const char* kRemovedPrefix = "mirrored/cluster/v1/removed/";  // Empty, or as below.
inline constexpr const char* kPendingPrefix = "mirrored/cluster/v1/pending/";  // NodeAddress.
inline constexpr const char* kCoordinatorKey =
    "mirrored/cluster/v1/coordinator";                                   // NodeId; under the node's lease.
inline constexpr const char* kVotersKey = "mirrored/cluster/v1/voters";  // VoterRecord.
inline constexpr const char* kRetirementKey = "mirrored/cluster/v1/retirement";  // RetirementRecord.
/// The IDs of the nodes that have confirmed a rebuild, under a lease that lasts until they must have
/// registered.
inline constexpr const char* kRegisteringKey = "mirrored/cluster/v1/registering";
/// The cluster's version. It is no pending node, despite its prefix.
inline constexpr const char* kVersionKey = "mirrored/cluster/v1/pending/version";

// The values under kRemovedPrefix that stand for NodeInfo::data_loss_accepted and NodeInfo::drained.
inline constexpr const char* kDataLossAcceptedValue = "data-loss-accepted";
inline constexpr const char* kDrainedValue = "drained";

inline constexpr const char* kDrainedPrefix = "cluster/v1/drained/";  // Empty.
/// The text that says why a removed node is not drained yet.
inline constexpr const char* kDrainObstaclePrefix = "cluster/v1/drain-obstacle/";

struct VoterRecord {
  std::set<NodeId> current;
  std::set<NodeId> desired;

  bool operator==(const VoterRecord&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeInfo, address, zone, thread_count, memory_limit_bytes,
                                                incarnation, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VoterRecord, current, desired)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RetirementRecord, min_member_count, retired_nodes, is_peak_even)

/// Each running node has an empty key under its lease.
inline std::string get_lease_prefix(const std::string& version) {
  return kViewPrefix + ("alive-" + version + "/");
}

inline std::string make_node_key(const std::string& prefix, NodeId node_id) {
  return prefix + std::to_string(node_id);
}
inline NodeId parse_node_key(const std::string& key) { return std::stoul(key.substr(key.rfind('/') + 1)); }

/// `entries` are those under kViewPrefix. Node records that `previous` already has are not parsed again.
ClusterView decode_view(const MirrorSnapshot::Entries& entries, Revision revision,
                        const ClusterView& previous = {});
EtcdHistory decode_history(const MirrorSnapshot& snapshot);
/// A linearizable read.
ClusterView fetch_view(EtcdClient& etcd);

/// Gives an initial voter a record unless it has one, so that it is down and gets replaced like any other.
void register_absent_voter(EtcdClient& etcd, const NodeAddress& address);

/// The error message for a view that lacks `added_node`, which is that of ClientConfig.
std::string describe_lost_addition(NodeId added_node);

VoterRecord get_voter_record(const ClusterView& view);

/// Returns the registered node or seed whose etcd member has `peer_url`.
std::optional<NodeAddress> find_member_address(const std::string& peer_url, const ClusterView& view,
                                               const std::vector<NodeAddress>& seeds);

}  // namespace dfamin
