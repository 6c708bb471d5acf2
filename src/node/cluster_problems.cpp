#include "node/cluster_problems.h"

#include <fmt/format.h>

namespace dfamin {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxNamedCount = 10;

bool is_voter(const json& node) { return node.at("voter"); }
bool is_silent(const json& node) { return node.at("state") == "silent"; }
bool is_silent_voter(const json& node) { return is_silent(node) && is_voter(node); }

std::string join_names(std::vector<std::string> names) {
  const std::size_t omitted_count = names.size() - std::min(names.size(), kMaxNamedCount);
  names.resize(names.size() - omitted_count);
  return fmt::format("{}{}", fmt::join(names, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

/// Adds a sentence that names the `nodes` for which `predicate` holds, if there are any.
void add_node_problem(json& problems, const json& nodes, std::string_view subject, std::string_view remedy,
                      const std::function<bool(const json&)>& predicate) {
  std::vector<std::string> names;
  for (const json& node : nodes) {
    if (predicate(node))
      names.push_back(fmt::format("node {} ({})", node.at("id").dump(), node.value("host", "")));
  }
  if (!names.empty())
    problems.push_back(fmt::format("{}: {}. {}", subject, join_names(std::move(names)), remedy));
}

json list_bootstrap_problems(const json& nodes, std::size_t voter_count) {
  json problems = json::array({fmt::format(
      "The cluster has not formed yet: its first start needs all {} initial voters.", voter_count)});
  const std::size_t quorum_size = voter_count / 2 + 1;
  const std::size_t reply_count = voter_count - std::ranges::count_if(nodes, is_silent_voter);
  if (reply_count == voter_count)
    problems.push_back("All of them reply. If this lasts, check their logs and their etcd ports.");
  add_node_problem(
      problems, nodes, "Absent initial voters",
      reply_count >= quorum_size
          ? "Start them or, if the cluster has never run, proceed without them: `dfamin cluster bootstrap "
            "--directory DIRECTORY`."
          : fmt::format("Start at least {} of them.", quorum_size - reply_count),
      is_silent_voter);
  return problems;
}

}  // namespace

json list_quorum_problems(const json& nodes, const std::vector<VoterReport>& reports) {
  const std::size_t voter_count = std::ranges::count_if(nodes, is_voter);
  if (voter_count > 0 && !reports.empty() && std::ranges::all_of(reports, is_voter_new))
    return list_bootstrap_problems(nodes, voter_count);
  json problems = json::array({fmt::format(
      "No quorum: this node cannot reach etcd on a majority of the voters{}. Unless they run elsewhere, "
      "jobs are stalled.",
      voter_count > 0 ? fmt::format(" (at least {} of {})", voter_count / 2 + 1, voter_count) : "")});
  const std::string last_remedy = "follow \"When voters are gone for good\" in docs/operations.md.";
  add_node_problem(
      problems, nodes, "Silent voters",
      "Start or reconnect them, and the jobs resume by themselves. If they cannot return, " + last_remedy,
      is_silent_voter);
  std::set<NodeId> empty_nodes;
  std::set<NodeId> waiting_nodes;
  for (const VoterReport& report : reports) {
    if (report.is_running || report.disk == DiskState::kIntact) continue;
    (report.disk == DiskState::kEmpty ? empty_nodes : waiting_nodes).insert(report.node_id);
  }
  add_node_problem(
      problems, nodes, "Voters with an empty data directory",
      "They rejoin when the other voters have a quorum. If too few of those have their data, " + last_remedy,
      [&](const json& node) { return is_voter(node) && empty_nodes.contains(node.at("id")); });
  add_node_problem(problems, nodes, "Rebooted or restored voters",
                   "Their data may be out of date, so they wait until more voters answer.",
                   [&](const json& node) { return waiting_nodes.contains(node.at("id")); });
  add_node_problem(problems, nodes, "Other silent nodes", "Start or reconnect them.",
                   [](const json& node) { return is_silent(node) && !is_voter(node); });
  return problems;
}

json list_node_problems(const json& nodes) {
  json problems = json::array();
  add_node_problem(problems, nodes, "Down",
                   "Restart them, or run `dfamin cluster remove` for those that cannot return.",
                   [](const json& node) { return node.at("state") == "down"; });
  add_node_problem(problems, nodes, "Never started",
                   "Jobs run without them. Start them, or run `dfamin cluster remove`.",
                   [](const json& node) { return node.at("state") == "never-started"; });
  add_node_problem(problems, nodes, "No reply within a second", "They are overloaded, or have just failed.",
                   [](const json& node) { return node.at("state") == "silent"; });
  add_node_problem(problems, nodes, "Disk full", "Delete finished jobs.",
                   [](const json& node) { return node.value("disk_full", false); });
  return problems;
}

json list_unreadable_jobs(const JobSnapshot& snapshot, const AuditRecord& audit, json& problems) {
  json jobs = json::array();
  std::map<std::string, std::vector<std::string>> names_by_reason;
  for (const auto& [name, job] : snapshot.jobs) {
    const Readability readability = audit.get_readability(*job);
    if (readability == Readability::kReadable) continue;
    jobs.push_back({{"name", name}, {"data_status", describe_readability(readability)}});
    names_by_reason[explain_readability(*job, readability)].push_back(name);
  }
  for (const auto& [reason, names] : names_by_reason)
    problems.push_back(
        fmt::format("{} {}: {}.", names.size() == 1 ? "Job" : "Jobs", join_names(names), reason));
  return jobs;
}

}  // namespace dfamin
