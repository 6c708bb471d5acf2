#include "cluster/membership/records.h"

#include <fmt/core.h>

#include "etcd/client/revision_offset.h"

namespace dfamin {

using nlohmann::json;

Compare Coordinator::get_fence() const { return compare_create_revision(kCoordinatorKey, fencing_token); }

std::vector<NodeId> ClusterView::get_healthy_node_ids() const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : nodes) {
    if (node.is_healthy()) node_ids.push_back(node_id);
  }
  return node_ids;
}

bool ClusterView::is_healthy(NodeId node_id) const {
  return nodes.contains(node_id) && nodes.at(node_id).is_healthy();
}

bool ClusterView::has_node_id(NodeId node_id) const {
  return nodes.contains(node_id) || removed_nodes.contains(node_id) ||
         std::ranges::count(pending_nodes, node_id, &NodeAddress::id) > 0;
}

bool ClusterView::is_drained(NodeId node_id) const {
  return nodes.contains(node_id) ? nodes.at(node_id).drained : removed_nodes.contains(node_id);
}

bool ClusterView::are_all_nodes_alive() const {
  return std::ranges::all_of(nodes,
                             [](const auto& node) { return node.second.alive || !node.second.is_member(); });
}

std::size_t ClusterView::count_registering_nodes() const {
  return std::ranges::count_if(nodes, [](const auto& node) { return node.second.registering; });
}

ClusterView decode_view(const MirrorSnapshot::Entries& entries, Revision revision,
                        const ClusterView& previous) {
  ClusterView view{.revision = revision};
  if (const auto entry = entries.find(kVersionKey); entry != entries.end()) {
    view.version = entry->second.value;
    view.version_revision = entry->second.mod_revision;
  }
  VoterRecord voters;
  if (const auto entry = entries.find(kVotersKey); entry != entries.end()) {
    voters = json::parse(entry->second.value);
    view.desired_voters = voters.desired;
    view.voters_revision = entry->second.mod_revision;
  }
  if (const auto entry = entries.find(kRetirementKey); entry != entries.end())
    view.retirement = json::parse(entry->second.value).get<RetirementRecord>();
  if (const auto entry = entries.find(kCoordinatorKey); entry != entries.end()) {
    view.coordinator = Coordinator{json::parse(entry->second.value), entry->second.create_revision};
  }
  for (const auto& [key, entry] : entries) {
    if (key.starts_with(kPendingPrefix) && key != kVersionKey)
      view.pending_nodes.push_back(json::parse(entry.value));
    if (key.starts_with(kRemovedPrefix)) view.removed_nodes.insert(parse_node_key(key));
    if (!key.starts_with(kNodePrefix)) continue;
    const NodeId node_id = parse_node_key(key);
    const auto known = previous.nodes.find(node_id);
    const bool is_unchanged =
        known != previous.nodes.end() && known->second.registration_revision == entry.mod_revision;
    NodeInfo& node = view.nodes[node_id] =
        is_unchanged ? known->second : json::parse(entry.value).get<NodeInfo>();
    node.registration_revision = entry.mod_revision;
    const bool has_lease = entries.contains(make_node_key(get_lease_prefix(node.version), node_id));
    node.alive = has_lease && node.version == view.version;
    node.standby = has_lease && !node.alive;
    const auto removal = entries.find(make_node_key(kRemovedPrefix, node_id));
    node.removed = removal != entries.end();
    node.drained = node.removed && removal->second.value == kDrainedValue;
    node.data_loss_accepted = node.removed && removal->second.value == kDataLossAcceptedValue;
    node.retired =
        !has_lease && !node.removed && view.retirement && view.retirement->retired_nodes.contains(node_id);
    node.voter = voters.current.contains(node_id);
    node.registering = false;
  }
  if (const auto entry = entries.find(kRegisteringKey); entry != entries.end()) {
    for (const NodeId node_id : json::parse(entry->second.value)) {
      const auto node = view.nodes.find(node_id);
      if (node != view.nodes.end() && !node->second.drained && !node->second.retired)
        node->second.registering = node->second.registration_revision < entry->second.mod_revision;
    }
  }
  return view;
}

EtcdHistory decode_history(const MirrorSnapshot& snapshot) {
  const MirrorSnapshot::Entries& entries = snapshot.get_entries();
  EtcdHistory history{{.counter = get_generation_counter(snapshot.get_revision())}};
  if (const auto entry = entries.find(kNonceKey); entry != entries.end())
    history.generation.nonce = std::stoull(entry->second.value);
  if (const auto entry = entries.find(kMemberChangesKey); entry != entries.end())
    history.member_changes = json::parse(entry->second.value);
  return history;
}

ClusterView fetch_view(EtcdClient& etcd) {
  const RangeResult result = etcd.get_prefix(kViewPrefix);
  MirrorSnapshot::Entries entries;
  for (const KeyValue& entry : result.entries) entries.emplace(entry.key, entry);
  return decode_view(entries, result.revision);
}

void register_absent_voter(EtcdClient& etcd, const NodeAddress& address) {
  const std::string key = make_node_key(kNodePrefix, address.id);
  etcd.commit_transaction(
      {{compare_create_revision(key, 0)}, {make_put(key, json(NodeInfo{address}).dump())}});
}

std::string describe_lost_addition(NodeId added_node) {
  return fmt::format(
      "etcd does not know node {0} of `cluster add`, as after a rollback: start the later nodes and see "
      "`dfamin cluster status` or, if they are discarded with their jobs, run `dfamin cluster remove {0} "
      "--accept-data-loss` or delete added_node in client.toml",
      added_node);
}

VoterRecord get_voter_record(const ClusterView& view) {
  VoterRecord record{.desired = view.desired_voters};
  for (const auto& [node_id, node] : view.nodes) {
    if (node.voter) record.current.insert(node_id);
  }
  return record;
}

std::optional<NodeAddress> find_member_address(const std::string& peer_url, const ClusterView& view,
                                               const std::vector<NodeAddress>& seeds) {
  // Newest first, because a node may reuse the address of a removed one.
  for (auto node = view.nodes.rbegin(); node != view.nodes.rend(); ++node) {
    if (node->second.address.get_etcd_peer_url() == peer_url) return node->second.address;
  }
  const auto seed = std::ranges::find(seeds, peer_url, &NodeAddress::get_etcd_peer_url);
  return seed == seeds.end() ? std::nullopt : std::make_optional(*seed);
}

}  // namespace dfamin
