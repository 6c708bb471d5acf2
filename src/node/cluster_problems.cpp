#include "node/cluster_problems.h"

#include <fmt/format.h>

#include "base/memory_budget.h"
#include "job/records/job_lifecycle.h"
#include "node/name_list.h"

namespace dfamin {
namespace {

using nlohmann::json;

bool is_voter(const json& node) { return node.at("voter"); }
bool is_healthy(const json& node) { return node.at("healthy"); }
bool is_silent(const json& node) { return node.at("state") == "silent"; }
bool is_silent_voter(const json& node) { return is_silent(node) && is_voter(node); }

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

/// Returns a predicate for the nodes whose report satisfies `predicate`.
std::function<bool(const json&)> match_reports(const std::vector<VoterReport>& reports,
                                               const std::function<bool(const VoterReport&)>& predicate) {
  std::set<NodeId> node_ids;
  for (const VoterReport& report : reports) {
    if (predicate(report)) node_ids.insert(report.node_id);
  }
  return [node_ids](const json& node) { return node_ids.contains(node.at("id")); };
}

void add_damage_problem(json& problems, const json& nodes, const std::vector<VoterReport>& reports) {
  add_node_problem(problems, nodes, "Voters with a damaged etcd database",
                   "They replace it once the other voters are a quorum without them. If that does not "
                   "happen, run `dfamin cluster recover --directory DIRECTORY`.",
                   match_reports(reports, &VoterReport::is_damaged));
}

void add_full_disk_problem(json& problems, const json& nodes) {
  add_node_problem(problems, nodes, "Disk full", "Delete finished jobs.",
                   [](const json& node) { return node.value("disk_full", false); });
}

/// Returns how many further members must reply for a majority of those in `nodes`.
std::size_t count_missing_members(const json& nodes) {
  const auto is_member = [](const json& node) { return !node.at("removed") && !node.at("retired"); };
  const std::size_t majority_size = std::ranges::count_if(nodes, is_member) / 2 + 1;
  const std::size_t reply_count =
      std::ranges::count_if(nodes, [&](const json& node) { return is_member(node) && !is_silent(node); });
  return majority_size - std::min(majority_size, reply_count);
}

constexpr const char* kOldestRollingVersion = "0.4.0";

void add_version_problems(json& problems, const json& nodes, const std::string& cluster_version) {
  const auto is_newer = [&](const json& node) {
    return node.at("state") == "standby" &&
           strverscmp(node.value("version", "").c_str(), cluster_version.c_str()) > 0;
  };
  add_node_problem(problems, nodes, "On standby with an older version",
                   fmt::format("Install version {} on them.", cluster_version),
                   [&](const json& node) { return node.at("state") == "standby" && !is_newer(node); });
  if (std::ranges::none_of(nodes, is_newer)) return;
  const bool allows_rolling_upgrade = strverscmp(cluster_version.c_str(), kOldestRollingVersion) >= 0;
  add_node_problem(
      problems, nodes, "On standby for an upgrade",
      allows_rolling_upgrade
          ? "The cluster switches when a majority of its nodes run that version: start or upgrade the others."
          : fmt::format("Nodes before version {} cannot run beside them. Stop all nodes, install version {} "
                        "on each, and start them.",
                        kOldestRollingVersion, get_program_version()),
      is_newer);
  // A removed node delays the upgrade only until it is drained, which shows once it is the last one.
  add_node_problem(problems, nodes, "The upgrade waits for",
                   fmt::format("They still run version {}. Upgrade them, or stop them.", cluster_version),
                   [&](const json& node) {
                     return node.value("version", "") == cluster_version && node.at("has_lease") &&
                            (!node.at("removed") || std::ranges::none_of(nodes, is_healthy));
                   });
}

json list_bootstrap_problems(const json& nodes, const std::vector<VoterReport>& reports,
                             std::size_t voter_count) {
  json problems = json::array({fmt::format(
      "The cluster has not formed yet: its first start needs all {} initial voters.", voter_count)});
  const std::size_t quorum_size = voter_count / 2 + 1;
  const std::size_t reply_count = voter_count - std::ranges::count_if(nodes, is_silent_voter);
  add_node_problem(problems, nodes, "Voters that cannot tell a first start from the loss of their data",
                   "They cannot write beside node.toml. If this cluster has never "
                   "run, form it: `dfamin cluster bootstrap --directory DIRECTORY`.",
                   match_reports(reports, &VoterReport::needs_bootstrap_request));
  if (reply_count == voter_count && std::ranges::none_of(reports, &VoterReport::needs_bootstrap_request))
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
    return list_bootstrap_problems(nodes, reports, voter_count);
  json problems = json::array({fmt::format(
      "No quorum: this node cannot reach etcd on a majority of the voters{}. Unless they run elsewhere, "
      "jobs are stalled.",
      voter_count > 0 ? fmt::format(" (at least {} of {})", voter_count / 2 + 1, voter_count) : "")});
  add_damage_problem(problems, nodes, reports);
  const std::string last_remedy = count_missing_members(nodes) > 0
                                      ? "etcd is rebuilt only once a majority of the members runs. If too "
                                        "many are gone for good, `dfamin "
                                        "cluster recover --directory DIRECTORY` names what may be lost."
                                      : "a majority of the members rebuilds etcd within a minute. If it does "
                                        "not, `dfamin cluster recover "
                                        "--directory DIRECTORY` names the cause.";
  add_node_problem(
      problems, nodes, "Silent voters",
      "Start or reconnect them, and the jobs resume by themselves. If they cannot return, " + last_remedy,
      is_silent_voter);
  add_node_problem(problems, nodes, "Nodes with the marker of a release up to 0.3.0",
                   "If this cluster has never run, an earlier one left it: delete the file `joined` in their "
                   "runtime directories, and restart them.",
                   match_reports(reports, &VoterReport::has_only_unnamed_marker));
  add_node_problem(problems, nodes, "Voters that were restored with their whole directories",
                   "The cluster may have grown since that backup. Start a majority of all nodes, and run "
                   "`dfamin cluster bootstrap --directory DIRECTORY`.",
                   match_reports(reports, [&](const VoterReport& report) {
                     return needs_voter_confirmation(report, reports);
                   }));
  const auto match_stopped = [&](DiskState disk) {
    return match_reports(
        reports, [&](const VoterReport& report) { return !report.is_running && report.disk == disk; });
  };
  add_node_problem(
      problems, nodes, "Voters with an empty data directory",
      "They rejoin when the other voters have a quorum. If too few of those have their data, " + last_remedy,
      [is_empty = match_stopped(DiskState::kEmpty)](const json& node) {
        return is_voter(node) && is_empty(node);
      });
  add_node_problem(problems, nodes, "Restored voters",
                   "Their data may be out of date, so they wait until more nodes answer.",
                   match_stopped(DiskState::kReplaced));
  add_node_problem(
      problems, nodes, "Rebooted voters",
      "They wait for the silent nodes, because a reboot can hide the rollback of a disk to a snapshot. "
      "If no disk was rolled back, this loses nothing: `dfamin cluster resume --directory DIRECTORY "
      "--no-disk-rollback`.",
      match_stopped(DiskState::kRebooted));
  add_node_problem(problems, nodes, "Other silent nodes", "Start or reconnect them.",
                   [](const json& node) { return is_silent(node) && !is_voter(node); });
  return problems;
}

json list_member_quorum_problems(const json& nodes, const std::vector<VoterReport>& reports) {
  json problems =
      json::array({"No quorum: this node reaches etcd, but no majority of the members has confirmed the job "
                   "records to it. "
                   "Unless they run elsewhere, jobs are stalled."});
  const std::size_t missing_count = count_missing_members(nodes);
  add_node_problem(problems, nodes, "Silent nodes",
                   fmt::format("Start or reconnect {}them.",
                               missing_count > 0 ? fmt::format("at least {} of ", missing_count) : ""),
                   is_silent);
  add_damage_problem(problems, nodes, reports);
  add_full_disk_problem(problems, nodes);
  return problems;
}

json list_node_problems(const json& nodes, const std::vector<VoterReport>& reports,
                        const std::string& cluster_version) {
  json problems = json::array();
  add_damage_problem(problems, nodes, reports);
  add_version_problems(problems, nodes, cluster_version);
  add_node_problem(problems, nodes, "Voters without a vote",
                   "Their etcd members are outside the quorum. Check their logs, disks and etcd ports, or "
                   "run `dfamin cluster remove`.",
                   match_reports(reports, [](const VoterReport& report) {
                     return report.is_connected && report.is_vote_overdue;
                   }));
  add_node_problem(problems, nodes, "Down",
                   "Restart them, or run `dfamin cluster remove` for those that cannot return. A node is "
                   "also down while its disk fails.",
                   [](const json& node) { return node.at("state") == "down"; });
  add_node_problem(problems, nodes, fmt::format("Memory limit under {} MiB", kMinMemoryLimitBytes >> 20),
                   "They can exceed it. Raise memory_limit_mib in their node.toml, and restart them.",
                   [](const json& node) {
                     return node.at("healthy") && node.at("memory_limit_bytes") < kMinMemoryLimitBytes;
                   });
  add_node_problem(problems, nodes, "Never started",
                   "Jobs run without them. Start them, or run `dfamin cluster remove`.",
                   [](const json& node) { return node.at("state") == "never-started"; });
  add_node_problem(
      problems, nodes, "No reply", "They are overloaded, or have just failed.",
      [&](const json& node) { return is_silent(node) && cluster_version == get_program_version(); });
  add_full_disk_problem(problems, nodes);
  return problems;
}

void add_fork_problem(json& problems, const std::vector<NodeAddress>& diverged_voters,
                      bool has_stored_records) {
  json nodes = json::array();
  for (const NodeAddress& voter : diverged_voters) nodes.push_back({{"id", voter.id}, {"host", voter.host}});
  add_node_problem(
      problems, nodes, "Voters of a fork of this cluster",
      has_stored_records
          ? "Each side has changes that the other lacks, as after a rollback. Start all nodes, "
            "and merge them: `dfamin cluster recover --directory DIRECTORY`."
          : "Some nodes have not joined a `cluster recover` of an earlier release, or were "
            "rolled back to before a `cluster add`, and each side may have jobs that the other "
            "lacks. If this lasts while all nodes run, stop the nodes of the side to discard. On "
            "each, create the empty file data/etcd/superseded, delete data/cluster/state.json, "
            "and start it again. They restore the jobs that only they have.",
      [](const json&) { return true; });
}

void add_token_problem(json& problems, const json& nodes, const std::map<NodeId, NodeStatus>& statuses,
                       NodeId local_id) {
  if (!statuses.contains(local_id)) return;
  add_node_problem(problems, nodes, fmt::format("Other tokens than on node {}", local_id),
                   "Some nodes may accept a revoked token. Give every node.toml the same client_token and "
                   "read_only_token.",
                   [&](const json& node) {
                     const auto status = statuses.find(node.at("id").get<NodeId>());
                     return status != statuses.end() &&
                            status->second.token_digest != statuses.at(local_id).token_digest;
                   });
}

void add_unrecorded_job_problem(json& problems, EtcdClient& etcd,
                                const std::map<NodeId, NodeStatus>& statuses, bool may_lack_records) {
  std::set<JobId> candidates;
  for (const auto& [node_id, status] : statuses)
    candidates.insert(status.unknown_job_ids.begin(), status.unknown_job_ids.end());
  std::vector<std::string> names;
  try {
    for (const JobId job_id : find_unrecorded_ids(etcd, std::move(candidates)))
      names.push_back(std::to_string(job_id));
  } catch (const UnavailableError&) {
    return;  // The status of the cluster must not depend on a quorum.
  }
  if (names.empty()) return;
  problems.push_back(fmt::format(
      "Fragments without a job record, by job ID: {}. {}", join_names(std::move(names)),
      may_lack_records ? "Keep them: a node may still restore their jobs. Resolve the other problems first."
                       : "They are kept in case a node returns with the record. If none can, and `dfamin "
                         "jobs` lacks no job, free their space with `dfamin delete-fragments ID...`."));
}

json list_unreadable_jobs(const JobSnapshot& snapshot, const AuditRecord& audit, json& problems) {
  json jobs = json::array();
  std::map<std::string, std::vector<std::string>> names_by_reason;
  for (const auto& [name, job] : snapshot.jobs) {
    const Readability readability = audit.get_readability(*job);
    if (readability == Readability::kReadable) continue;
    jobs.push_back({{"name", name}, {"data_status", describe_readability(readability)}});
    names_by_reason[audit.explain_readability(*job)].push_back(name);
  }
  for (const auto& [reason, names] : names_by_reason)
    problems.push_back(
        fmt::format("{} {}: {}.", names.size() == 1 ? "Job" : "Jobs", join_names(names), reason));
  return jobs;
}

}  // namespace dfamin
