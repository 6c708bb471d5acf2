#include "cluster/membership/eviction.h"

#include "cluster/membership/records.h"

namespace dfamin {

void end_term(EtcdClient& etcd, const Coordinator& coordinator) {
  etcd.commit_transaction({{coordinator.get_fence()}, {make_delete(kCoordinatorKey)}});
}

void mark_nodes_down(EtcdClient& etcd, const ClusterView& view, std::span<const NodeId> node_ids) {
  if (!view.coordinator) return;
  Transaction transaction{{view.coordinator->get_fence()}};
  for (const NodeId node_id : node_ids)
    transaction.on_success.push_back(make_delete(make_node_key(get_lease_prefix(view.version), node_id)));
  if (std::ranges::count(node_ids, view.coordinator->node_id) > 0)
    transaction.on_success.push_back(make_delete(kCoordinatorKey));
  etcd.commit_transaction(transaction);
}

}  // namespace dfamin
