// The etcd keys of the cluster module that every member stores. See docs/design/records.md.
#pragma once

#include "cluster/membership/cluster_view.h"
#include "records/stored_records.h"

namespace dfamin {

inline constexpr const char* kMemberListKey = "scrubbed/cluster/members";
/// An empty key with this prefix asks the coordinator to publish the ClusterRecord. It then gives the key a
/// value, in the same etcd and under the same lease.
inline constexpr const char* kPublicationRequestPrefix = "mirrored/publication-request/";

/// Returns the puts of kMemberListKey and kMemberChangesKey.
std::vector<Operation> make_member_operations(const MemberList& list);
/// `value` is that of kMemberListKey. The result has no generation.
MemberList decode_member_list(const std::string& value);

/// Whether `key` belongs to the ClusterRecord: it is under kViewPrefix or kDrainedPrefix, and describes
/// neither a process nor a member of one etcd.
bool is_stored_cluster_key(const std::string& key);

/// Returns those of the registered nodes. `entries` are those of a ClusterRecord.
std::vector<NodeAddress> list_node_addresses(const std::map<std::string, std::string>& entries);

/// Returns the members that the list should have. A node is added only while it is alive, so that the change
/// can complete.
std::set<NodeId> choose_members(const ClusterView& view, const MemberList& list);

}  // namespace dfamin
