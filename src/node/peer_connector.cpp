#include "node/peer_connector.h"

#include "cluster/membership/election.h"

namespace dfamin {
namespace {

/// For all nodes of a host together. Either end opens a connection, so 400 hosts need 10 s.
constexpr std::chrono::milliseconds kConnectInterval{50};

}  // namespace

PeerConnector::PeerConnector(const NodeConfig& config, Transport& transport, const Membership& membership)
    : config_(config),
      transport_(transport),
      membership_(membership),
      previous_peer_(config.address.id),
      task_("peer connector", kConnectInterval * config.nodes_per_host, [this] { connect_next_peer(); }) {}

void PeerConnector::connect_next_peer() {
  const auto view = membership_.get_view();
  if (!view->is_healthy(config_.address.id)) return;
  // A new coordinator first probes all nodes, which would otherwise take a handshake with each.
  if (const auto successor = find_successor(*view); successor && *successor != config_.address.id)
    transport_.connect_peer(*successor, Lane::kControl);
  const auto next = view->nodes.upper_bound(previous_peer_);
  const auto& [node_id, node] = next == view->nodes.end() ? *view->nodes.begin() : *next;
  previous_peer_ = node_id;
  if (!node.is_healthy() || node.address.host == config_.address.host) return;
  for (const Lane lane : {Lane::kBulk, Lane::kCollective}) transport_.connect_peer(node_id, lane);
}

}  // namespace dfamin
