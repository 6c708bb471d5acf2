#include "node/node_metrics.h"

#include <fmt/core.h>

#include "base/machine.h"
#include "etcd/client/etcd_admin.h"
#include "job/records/job_table.h"
#include "node/audit_record.h"
#include "node/cluster_report.h"

namespace dfamin {
namespace {

MetricSample make_sample(std::string name, std::string help, auto value) {
  return {std::move(name), std::move(help), static_cast<double>(value)};
}

/// Only the progress, which is not mirrored, shows whether a stalled job has resumed.
JobState read_job_state(EtcdClient& etcd, const Job& mirrored) {
  if (mirrored.record.state != JobState::kStalled || !mirrored.record.has_epoch())
    return mirrored.get_state();
  return find_job(etcd, mirrored.name).value_or(mirrored).get_state();
}

void add_job_counts(EtcdClient& etcd, const JobSnapshot& snapshot, std::vector<MetricSample>& samples) {
  std::array<std::size_t, static_cast<std::size_t>(JobState::kCancelled) + 1> counts{};
  for (const auto& [name, job] : snapshot.jobs)
    ++counts.at(static_cast<std::size_t>(read_job_state(etcd, *job)));
  for (std::size_t state = 0; state < counts.size(); ++state) {
    samples.push_back(
        make_sample(fmt::format("jobs{{state=\"{}\"}}", get_state_name(static_cast<JobState>(state))),
                    "Jobs of the cluster by state.", counts.at(state)));
  }
}

double find_last_end_time(const JobSnapshot& snapshot, JobState state) {
  double time = 0;
  for (const JobSummary& summary : snapshot.history) {
    if (summary.state == state) time = std::max(time, summary.finished_at);
  }
  return time;
}

void add_job_progress(const Job& job, const std::string& labels, std::vector<MetricSample>& samples) {
  samples.insert(
      samples.end(),
      {make_sample("job_round" + labels, "Rounds executed by a running job.", job.progress.current.round),
       make_sample("job_committed_round" + labels, "Rounds committed by a running job.",
                   job.progress.committed_round),
       make_sample("job_blocks" + labels, "Blocks of a running job.", job.progress.current.block_count),
       make_sample("job_states" + labels, "Input states of a running job.",
                   job.record.specification.shape.state_count),
       make_sample("job_workers" + labels, "Nodes that compute a running job.",
                   job.record.plan.participants.size()),
       make_sample("job_recoveries" + labels, "Recoveries of a running job.", job.record.recovery_count)});
}

void add_unfinished_job(EtcdClient& etcd, const Job& mirrored, std::vector<MetricSample>& samples) {
  const std::string labels = fmt::format("{{name=\"{}\"}}", mirrored.name);
  samples.push_back(make_sample("job_age_seconds" + labels,
                                "Time since the upload of an unfinished job began.",
                                get_unix_time() - mirrored.record.created_at));
  if (!mirrored.record.has_epoch() && mirrored.get_state() != JobState::kStalled) return;
  const std::optional<Job> job = find_job(etcd, mirrored.name);
  if (!job) return;
  samples.push_back(
      make_sample("job_last_progress_timestamp_seconds" + labels,
                  "When a running or stalled job last committed a checkpoint, or else started.",
                  std::max({job->progress.committed_at, job->record.started_at, job->record.submitted_at})));
  if (mirrored.record.has_epoch()) add_job_progress(*job, labels, samples);
}

/// Throws UnavailableError if etcd has no quorum.
std::vector<MetricSample> collect_cluster_metrics(const NodeContext& node) {
  confirm_quorum(node.etcd);
  const auto snapshot = node.mirror.get_snapshot();
  const AuditRecord audit = get_audit_record(node.membership);
  const auto is_unreadable = [&](const auto& job) {
    return audit.get_readability(*job.second) != Readability::kReadable;
  };
  ClusterView view = *node.membership.get_view();
  add_unregistered_nodes(node.config, view);
  const auto is_down = [](const auto& entry) { return !entry.second.is_running() && !entry.second.removed; };
  std::vector<MetricSample> samples = {
      make_sample("healthy_nodes", "Nodes of the cluster that can get work.",
                  view.get_healthy_node_ids().size()),
      make_sample("down_nodes", "Nodes of the cluster that are down and not removed.",
                  std::ranges::count_if(view.nodes, is_down)),
      make_sample("unreadable_jobs", "Jobs whose input or result is unreachable or lost.",
                  std::ranges::count_if(snapshot->jobs, is_unreadable))};
  add_job_counts(node.etcd, *snapshot, samples);
  samples.push_back(make_sample("last_success_timestamp_seconds", "When a job last completed, or 0.",
                                find_last_end_time(*snapshot, JobState::kComplete)));
  samples.push_back(make_sample("last_failure_timestamp_seconds", "When a job last failed, or 0.",
                                find_last_end_time(*snapshot, JobState::kFailed)));
  if (!node.is_coordinator()) return samples;
  for (const auto& [name, job] : snapshot->jobs) {
    if (!job->record.has_ended()) add_unfinished_job(node.etcd, *job, samples);
  }
  return samples;
}

}  // namespace

std::vector<MetricSample> collect_node_metrics(const NodeContext& node, bool lacks_member_quorum) {
  std::vector<MetricSample> samples;
  try {
    // Without a quorum, the mirror only shows the past.
    if (node.membership.is_connected() && !lacks_member_quorum) samples = collect_cluster_metrics(node);
  } catch (const UnavailableError& error) {
    spdlog::debug("metrics of the cluster are omitted: {}", error.what());
  }
  const bool is_connected = !samples.empty();
  const TrafficCounters traffic = node.transport.get_total_traffic();
  const StorageStatus storage = node.storage.get_status();
  const auto view = node.membership.get_view();
  const NodeId node_id = node.config.address.id;
  const bool lacks_vote =
      view->desired_voters.contains(node_id) && view->is_healthy(node_id) && !view->nodes.at(node_id).voter;
  samples.insert(
      samples.end(),
      {make_sample("connected", "1 if this node has a quorum of the voters and of the members.",
                   is_connected),
       make_sample("coordinator", "1 if this node is the coordinator.",
                   is_connected && node.is_coordinator()),
       make_sample("resident_bytes", "Resident memory of this node.", get_resident_bytes()),
       make_sample("sent_bytes_total", "Bytes sent to nodes.", traffic.bytes_sent),
       make_sample("received_bytes_total", "Bytes received from nodes.", traffic.bytes_received),
       make_sample("etcd_transactions_total", "Writes and linearizable reads that this node sent to etcd.",
                   node.etcd.get_transaction_count()),
       make_sample("stored_bytes", "Bytes of the fragments on this node.", storage.used_bytes),
       make_sample("free_disk_bytes", "Disk space available for fragments.", storage.free_bytes),
       make_sample("fully_redundant",
                   "1 if this node has nothing to repair, lacks no vote, and no job is unreadable.",
                   is_connected && storage.is_fully_redundant && !lacks_vote),
       make_sample("missing_fragments", "Fragments that await repair.", storage.missing_fragment_count),
       make_sample("unrecoverable_fragments", "Fragments of unreadable jobs with too few reachable sources.",
                   storage.unrecoverable_fragment_count),
       make_sample("repaired_fragments_total", "Fragments rebuilt.", storage.repaired_fragment_count),
       make_sample("corrupt_fragments_total", "Corrupt fragments detected.",
                   storage.corrupt_fragment_count)});
  return samples;
}

}  // namespace dfamin
