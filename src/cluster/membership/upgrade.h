// The cluster has one version at a time, and only the nodes of that version are alive. Any other node is on
// standby: it runs its etcd member, but computes, writes and deletes nothing (docs/reference/upgrades.md).
#pragma once

#include <nlohmann/json.hpp>

#include "cluster/membership/registration.h"
#include "etcd/client/mirror_snapshot.h"

namespace dfamin {

/// Has a LegacyUpgrade if the cluster's etcd once had the only records of its jobs, as before release 0.5.0.
inline constexpr const char* kLegacyUpgradeKey = "mirrored/cluster/v1/legacy-upgrade";

struct LegacyUpgrade {
  Revision revision = 0;                  ///< No earlier release has deleted a job after it.
  std::vector<Revision> start_revisions;  ///< Of its recoveries. See kStartRevisionsKey.
  /// A fork may have the cluster ID of this etcd, or its databases may differ without a majority that shows
  /// it. A rebuild changes that ID, and makes each voter compare its database with the stored records.
  bool needs_rebuild = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LegacyUpgrade, revision, start_revisions, needs_rebuild)

/// Whether the etcd of `mirror` has yet to be replaced. See LegacyUpgrade::needs_rebuild.
bool awaits_upgrade_rebuild(const MirrorSnapshot& mirror);

/// Whether the cluster should advance to `version`: it is newer, a majority of the nodes run it, and no node
/// of the cluster's version runs any more, other than drained ones.
bool is_upgrade_due(const ClusterView& view, const std::string& version);

/// Advances the cluster to this node's version if that is due. Throws UnavailableError.
void upgrade_cluster(const MembershipContext& context);

}  // namespace dfamin
