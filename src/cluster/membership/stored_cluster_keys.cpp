#include "cluster/membership/stored_cluster_keys.h"

#include "cluster/membership/records.h"
#include "cluster/membership/upgrade.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberList, members, previous_members, changes)

std::vector<Operation> make_member_operations(const MemberList& list) {
  return {make_put(kMemberListKey, nlohmann::json(list).dump()),
          make_put(kMemberChangesKey, nlohmann::json(list.changes).dump())};
}

MemberList decode_member_list(const std::string& value) { return nlohmann::json::parse(value); }

bool is_stored_cluster_key(const std::string& key) {
  const auto has_prefix = [&](const char* prefix) { return key.starts_with(prefix); };
  return key == kRetirementKey || key == kLegacyUpgradeKey ||
         std::ranges::any_of(std::array{kNodePrefix, kRemovedPrefix, kPendingPrefix, kDrainedPrefix},
                             has_prefix);
}

std::vector<NodeAddress> list_node_addresses(const std::map<std::string, std::string>& entries) {
  std::vector<NodeAddress> addresses;
  for (const auto& [key, value] : entries) {
    if (key.starts_with(kNodePrefix))
      addresses.push_back(nlohmann::json::parse(value).get<NodeInfo>().address);
  }
  return addresses;
}

std::set<NodeId> choose_members(const ClusterView& view, const MemberList& list) {
  std::set<NodeId> members;
  std::set<NodeId> live_members;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.is_member() && (node.alive || list.members.empty() || list.members.contains(node_id)))
      members.insert(node_id);
    if (node.alive) live_members.insert(node_id);
  }
  return list.members.empty() || MemberList{.members = members}.has_majority(live_members) ? members
                                                                                           : list.members;
}

}  // namespace dfamin
