#include "cluster/provisioning/operator_etcd.h"

#include <fmt/core.h>

#include <cstring>
#include <thread>

#include "cluster/membership/records.h"
#include "cluster/membership/stored_cluster_keys.h"
#include "cluster/provisioning/bootstrap.h"
#include "etcd/supervisor/local_member.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kBaseTimeout = 15s;
constexpr auto kTimeoutPerNode = 250ms;
constexpr auto kPublicationWaitTime = 20s;
constexpr auto kPollInterval = 50ms;
/// The coordinators of earlier versions ignore kPublicationRequestPrefix.
constexpr const char* kFirstAnsweringVersion = "0.6.0";

VoterList find_latest_voters(const std::vector<VoterReport>& reports) {
  VoterList latest;
  // Of two forks, the later nodes have the one that has grown.
  for (auto report = reports.rbegin(); report != reports.rend(); ++report) {
    if (latest.addresses.empty() || report->recorded_voters.supersedes(latest))
      latest = report->recorded_voters;
  }
  return latest;
}

}  // namespace

OperatorEtcd connect_to_etcd(const ClusterDirectory& directory) {
  const std::map<NodeId, NodeConfig> nodes = directory.load_nodes();
  std::vector<NodeAddress> addresses;
  addresses.reserve(nodes.size());
  for (const auto& [node_id, node] : nodes) addresses.push_back(node.address);
  Transport transport({.node_id = kOperatorId, .credentials = directory.get_operator_credentials()});
  const std::vector<VoterReport> reports = fetch_voter_reports(transport, addresses);
  const VoterList voters = find_latest_voters(reports);
  // Without access to the peer ports, any node may be a voter. The seeds were voters last.
  const std::vector<NodeAddress>& seeds = nodes.rbegin()->second.seeds;
  std::ranges::stable_sort(addresses, std::greater(), [&](const NodeAddress& address) {
    return std::tuple(std::ranges::count(voters.addresses, address) > 0,
                      std::ranges::binary_search(reports, address.id, {}, &VoterReport::node_id),
                      std::ranges::count(seeds, address) > 0);
  });
  EtcdClientOptions options{.credentials = directory.get_operator_credentials(),
                            .timeout = kBaseTimeout + kTimeoutPerNode * std::ssize(nodes)};
  for (const NodeAddress& address : addresses) options.endpoints.push_back(address.get_etcd_client_url());
  return {std::make_unique<EtcdClient>(std::move(options)), voters.history.generation};
}

void await_cluster_publication(EtcdClient& etcd) {
  const std::optional<KeyValue> version = etcd.get_key(kVersionKey);
  if (version && strverscmp(version->value.c_str(), kFirstAnsweringVersion) < 0) return;
  const LeaseId lease = etcd.grant_lease(2 * kPublicationWaitTime);
  const std::string key = kPublicationRequestPrefix + std::to_string(lease);
  etcd.put_key(key, "", lease);
  for (const auto deadline = Clock::now() + kPublicationWaitTime; Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
    if (const std::optional<KeyValue> request = etcd.get_key(key); request && !request->value.empty()) return;
  }
  throw UnavailableError(fmt::format(
      "no majority of the members has stored the records of etcd within {} s; start the nodes that "
      "`dfamin cluster status` names",
      kPublicationWaitTime.count()));
}

}  // namespace dfamin
