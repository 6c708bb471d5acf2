#include "cluster/provisioning/bootstrap.h"

#include <fmt/format.h>

#include <thread>

#include "base/periodic_task.h"
#include "cluster/membership/records.h"
#include "etcd/supervisor/local_member.h"
#include "etcd/supervisor/member_requests.h"

namespace dfamin {
namespace {

constexpr std::chrono::milliseconds kPollInterval{200};
constexpr std::chrono::seconds kConfirmationInterval{3};

std::vector<NodeAddress> list_absent_voters(const NodeConfig& config,
                                            const std::vector<VoterReport>& reports) {
  std::vector<NodeAddress> voters = config.get_initial_voter_addresses();
  std::erase_if(voters, [&](const NodeAddress& voter) {
    return std::ranges::count(reports, voter.id, &VoterReport::node_id) > 0;
  });
  return voters;
}

std::string describe_obstacle(const NodeConfig& config, const std::vector<VoterReport>& reports) {
  const std::size_t voter_count = config.initial_voters.size();
  if (2 * reports.size() > voter_count) return "etcd has no quorum; see the logs of the initial voters";
  std::vector<std::string> names;
  for (const NodeAddress& voter : list_absent_voters(config, reports))
    names.push_back(fmt::format("node {} ({}, port {})", voter.id, voter.host, voter.peer_port));
  return fmt::format("it needs {} of the {} initial voters, but no dfamin {} answers as {}",
                     voter_count / 2 + 1, voter_count, config.program_version, fmt::join(names, ", "));
}

/// Asks the seeds, and the voters that they name.
std::vector<VoterReport> survey_voters(Transport& transport, const NodeConfig& config) {
  std::vector<NodeAddress> addresses = config.seeds;
  std::vector<VoterReport> reports = fetch_voter_reports(transport, addresses);
  for (const VoterReport& report : reports) {
    for (const NodeAddress& voter : report.recorded_voters.addresses) {
      if (std::ranges::count(addresses, voter) == 0) addresses.push_back(voter);
    }
  }
  return addresses == config.seeds ? reports : fetch_voter_reports(transport, addresses);
}

void confirm_restored_voters(Transport& transport, const std::map<NodeId, NodeConfig>& nodes,
                             const std::vector<VoterReport>& voters) {
  const auto may_predate_growth = [](const VoterReport& voter) {
    return voter.are_voters_restored || (voter.disk == DiskState::kReplaced && !voter.added_seeds.empty());
  };
  if (std::ranges::none_of(voters, may_predate_growth)) return;
  std::vector<NodeAddress> addresses;
  addresses.reserve(nodes.size());
  for (const auto& [node_id, node] : nodes) addresses.push_back(node.address);
  const std::vector<VoterReport> reports = fetch_voter_reports(transport, addresses);
  if (2 * reports.size() <= nodes.size()) return;
  std::map<Revision, std::vector<NodeId>> nodes_by_revision;
  for (const VoterReport& report : reports)
    nodes_by_revision[report.recorded_voters.revision].push_back(report.node_id);
  send_member_request(transport, nodes_by_revision.rbegin()->second, MemberRequest::kConfirmVoters);
}

}  // namespace

std::jthread start_voter_confirmation(const ClusterDirectory& directory) {
  return std::jthread([directory](const std::stop_token& stop_token) {
    while (true) {
      sleep_until(Clock::now() + kConfirmationInterval, stop_token);
      if (stop_token.stop_requested()) return;
      try {
        const std::map<NodeId, NodeConfig> nodes = directory.load_nodes();
        Transport transport({.node_id = kOperatorId, .credentials = directory.get_operator_credentials()});
        confirm_restored_voters(transport, nodes, survey_voters(transport, nodes.begin()->second));
      } catch (const std::exception& error) {
        spdlog::debug("cannot confirm the voters: {}", error.what());  // As in the directory of a client.
      }
    }
  });
}

void bootstrap_cluster(const ClusterDirectory& directory, std::chrono::seconds timeout) {
  const auto deadline = Clock::now() + timeout;
  const std::map<NodeId, NodeConfig> nodes = directory.load_nodes();
  const NodeConfig& config = nodes.begin()->second;
  const bool has_formed =
      config.initial_voters.empty() ||  // See replace_seeds.
      std::ranges::any_of(nodes, [](const auto& node) { return has_formation_record(node.second); });
  const TransportCredentials credentials = directory.get_operator_credentials();
  Transport transport({.node_id = kOperatorId, .credentials = credentials});
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::vector<VoterReport> reports = survey_voters(transport, config);
    const auto voter = std::ranges::find_if(reports, [&](const VoterReport& report) {
      return report.has_leader && nodes.contains(report.node_id);
    });
    if (voter != reports.end()) {
      directory.record_formation();
      // The coordinator would otherwise wait for the absent voters before it accepts jobs.
      EtcdClient etcd({{nodes.at(voter->node_id).address.get_etcd_client_url()}, credentials});
      for (const NodeAddress& address : list_absent_voters(config, reports))
        register_absent_voter(etcd, address);
      return;
    }
    confirm_restored_voters(transport, nodes, reports);
    const auto waiting_voter = std::ranges::find(reports, false, &VoterReport::is_running);
    if (!has_formed && waiting_voter != reports.end()) {
      if (!can_record_formation(config))
        throw InvalidInputError(fmt::format("{} must be writable, to record that the cluster has formed",
                                            config.file.parent_path().string()));
      request_bootstrap(transport, waiting_voter->node_id);
    }
    if (Clock::now() <= deadline) continue;
    if (has_formed) {
      throw UnavailableError(fmt::format(
          "the cluster has run before, so it does not form again, and it has no quorum after {} s; "
          "`dfamin cluster status` names the cause",
          timeout.count()));
    }
    throw UnavailableError(fmt::format("the cluster has not formed after {} s: {}", timeout.count(),
                                       describe_obstacle(config, reports)));
  }
}

}  // namespace dfamin
