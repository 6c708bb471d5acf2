#include "records/rebuild.h"

#include <fmt/format.h>

#include "records/record_database.h"

namespace dfamin {
namespace {

using Reports = std::map<NodeId, StoreReport>;

std::set<NodeId> list_nodes(const Reports& reports) {
  std::set<NodeId> nodes;
  for (const auto& [node, report] : reports) nodes.insert(node);
  return nodes;
}

/// Returns a list that no other one follows. Only forks have several: the one with the most changes is likely
/// to locate the segments of the others, and the one with the most jobs leaves the fewest to adopt.
MemberList choose_member_list(const Reports& reports) {
  std::vector<const MemberList*> lists;
  for (const auto& entry : reports) {
    const StoreReport& report = entry.second;
    if (std::ranges::none_of(lists, [&](const MemberList* list) { return *list == report.members; }))
      lists.push_back(&report.members);
  }
  const auto get_rank = [](const StoreReport& report) {
    return std::pair(report.members.changes.count, report.job_count);
  };
  const StoreReport* chosen = nullptr;
  for (const auto& entry : reports) {
    const StoreReport& report = entry.second;
    const bool is_followed = std::ranges::any_of(lists, [&](const MemberList* list) {
      const ListRelation relation = compare_member_lists(report.members, *list);
      return relation == ListRelation::kNewer || relation == ListRelation::kNewerByChange;
    });
    if (!report.members.members.empty() && !is_followed &&
        (chosen == nullptr || get_rank(report) > get_rank(*chosen)))
      chosen = &report;
  }
  if (chosen == nullptr) {
    throw RebuildRefusedError(
        "no node that answers has stored records. If the cluster last worked with release 0.4.0 or an "
        "earlier one, recover it with that release, and upgrade it afterwards");
  }
  return chosen->members;
}

std::size_t count_possible_rollbacks(std::size_t member_count, const RebuildOptions& options) {
  return std::min(options.max_rollback_count, (std::max<std::size_t>(member_count, 1) - 1) / 2);
}

/// The members that may lack a record which they have acknowledged.
struct DoubtfulNodes {
  DoubtfulNodes(const std::set<NodeId>& members, const Reports& reports, std::size_t max_rollback_count) {
    for (const NodeId node : members) {
      const auto report = reports.find(node);
      if (report == reports.end()) {
        silent_nodes.push_back(node);
      } else if (const DiskState disk = report->second.state.get_disk_state(); disk != DiskState::kIntact) {
        (disk == DiskState::kRebooted ? rebooted_nodes : replaced_nodes).push_back(node);
        if (disk == DiskState::kEmpty) empty_nodes.push_back(node);
      }
    }
    rollback_count = std::min(rebooted_nodes.size(), max_rollback_count);
  }

  std::size_t get_count() const { return silent_nodes.size() + replaced_nodes.size() + rollback_count; }

  /// Continues a sentence that names the silent nodes, and adds the remedy.
  std::string describe_disks() const {
    std::string text;
    if (!replaced_nodes.empty())
      text += fmt::format(", the nodes [{}] have an emptied or restored data directory",
                          fmt::join(replaced_nodes, ", "));
    if (rollback_count > 0)
      text += fmt::format(", the nodes [{}] have rebooted, which can hide the rollback of a disk",
                          fmt::join(rebooted_nodes, ", "));
    return text + ". The latest records may be only on the silent ones: start them, or pass " +
           (rollback_count > 0 ? "--no-disk-rollback or " : "") + "--accept-data-loss";
  }

  std::vector<NodeId> silent_nodes;
  std::vector<NodeId> replaced_nodes;
  std::vector<NodeId> empty_nodes;  ///< Those of `replaced_nodes` that have no complete records.
  std::vector<NodeId> rebooted_nodes;
  std::size_t rollback_count = 0;
};

std::optional<std::string> find_list_risk(const std::set<NodeId>& members, const Reports& reports,
                                          const RebuildOptions& options) {
  const DoubtfulNodes doubtful(members, reports, count_possible_rollbacks(members.size(), options));
  const std::size_t majority = members.size() / 2 + 1;
  // The restore of a whole cluster must resume, also if a minority has no backup.
  const bool is_restore =
      doubtful.replaced_nodes.size() == members.size() && doubtful.empty_nodes.size() < majority;
  if (!doubtful.empty_nodes.empty() && doubtful.replaced_nodes.size() >= majority && !is_restore) {
    return fmt::format(
        "the nodes [{}] have no records, and the others may lack the latest jobs: mount their disks, run "
        "`dfamin cluster resume` if the voters have their etcd data, or run `dfamin cluster recover "
        "--accept-data-loss`",
        fmt::join(doubtful.empty_nodes, ", "));
  }
  if (doubtful.silent_nodes.empty() ||
      (members.size() - doubtful.silent_nodes.size() >= majority && doubtful.get_count() < majority))
    return std::nullopt;
  return fmt::format("of the {} members, the nodes [{}] do not answer{}", members.size(),
                     fmt::join(doubtful.silent_nodes, ", "), doubtful.describe_disks());
}

std::vector<NodeId> list_silent_nodes_after(NodeId highest_id, const std::set<NodeId>& nodes,
                                            const Reports& reports) {
  std::vector<NodeId> silent_nodes;
  std::copy_if(nodes.upper_bound(highest_id), nodes.end(), std::back_inserter(silent_nodes),
               [&](NodeId node) { return !reports.contains(node); });
  return silent_nodes;
}

/// `members` is outdated if most of them have returned to before a growth. The later nodes have higher IDs.
std::optional<std::string> find_growth_risk(const std::set<NodeId>& members, const std::set<NodeId>& nodes,
                                            const Reports& reports, const RebuildOptions& options) {
  NodeId highest_id = *members.rbegin();
  for (const auto& [node, report] : reports) highest_id = std::max(highest_id, report.highest_started_id);
  const std::vector<NodeId> later_nodes = list_silent_nodes_after(highest_id, nodes, reports);
  if (later_nodes.empty()) return std::nullopt;
  const DoubtfulNodes doubtful(members, reports,
                               count_possible_rollbacks(members.size() + later_nodes.size(), options));
  if (doubtful.get_count() <= members.size() / 2) return std::nullopt;
  return fmt::format("the later nodes [{}] do not answer{}", fmt::join(later_nodes, ", "),
                     doubtful.describe_disks());
}

/// A fork that has worked looks intact, but lacks the nodes that were added to the other side.
std::optional<std::string> find_fork_risk(const std::set<NodeId>& nodes, const Reports& reports) {
  NodeId highest_id = 0;
  for (const auto& [node, report] : reports) highest_id = std::max(highest_id, report.highest_node_id);
  const std::vector<NodeId> later_nodes = list_silent_nodes_after(highest_id, nodes, reports);
  if (later_nodes.empty()) return std::nullopt;
  return fmt::format(
      "no node that answers has records of the later nodes [{}], as after a rollback to before `cluster "
      "add`. The latest records may be only on those: start them, or pass --accept-data-loss",
      fmt::join(later_nodes, ", "));
}

std::optional<std::string> find_migration_risk(const MemberList& members, const Reports& reports) {
  std::vector<NodeId> later_nodes;
  for (const auto& [node, report] : reports) {
    if (!members.changes.covers_node_ids(report.required_id_count)) later_nodes.push_back(node);
  }
  if (later_nodes.empty()) return std::nullopt;
  return fmt::format(
      "the nodes [{}] use the etcd of an earlier release, whose jobs no node has stored, as after a rollback "
      "of the others to before `cluster add`: start all later nodes, or pass --accept-data-loss",
      fmt::join(later_nodes, ", "));
}

std::optional<std::string> find_operator_decision(const MemberList& members, const Reports& reports) {
  for (const auto& [node, report] : reports) {
    if (compare_member_lists(report.members, members) == ListRelation::kDiverged)
      return fmt::format("node {} is of a fork that has changed its members: run `dfamin cluster recover`",
                         node);
  }
  return std::nullopt;
}

/// Of the jobs that share a name, the one that has come furthest keeps it.
void make_names_distinct(std::vector<StoredJob>& jobs) {
  std::ranges::sort(jobs, std::greater(), [](const StoredJob& job) {
    return std::tie(job.header.generation, job.header.stage, job.header.revision, job.header.id);
  });
  std::set<std::string> names;
  for (StoredJob& job : jobs) {
    JobHeader& header = job.header;
    if (header.stage != RecordStage::kDeleted && !names.insert(header.name).second)
      names.insert(header.name = make_recovered_name(header.name, header.id));
  }
}

}  // namespace

std::optional<std::string> find_loss_risk(const MemberList& members, const Reports& reports,
                                          const RebuildOptions& options) {
  if (std::ranges::none_of(reports, [](const auto& entry) { return entry.second.state.is_complete; }))
    return "no node that answers has all records of a completed publication: start more nodes, or pass "
           "--accept-data-loss";
  const std::optional<std::string> risk = find_list_risk(members.members, reports, options);
  return risk ? risk : find_list_risk(members.previous_members, reports, options);
}

Rebuild::Rebuild(const std::set<NodeId>& nodes, RebuildOptions options) : nodes_(nodes), options_(options) {
  for (const NodeId node : nodes) queries_[node] = {};
}

void Rebuild::finish_step(Reports reports) {
  switch (step_) {
    case RebuildStep::kSurvey:
      return finish_survey(reports);
    case RebuildStep::kPromise:
      return finish_promises(std::move(reports));
    case RebuildStep::kClusterRecords:
      return merge_cluster_records(reports);
    case RebuildStep::kJobs:
      return merge_jobs(reports);
    case RebuildStep::kConfirm:
      return finish_confirmation(std::move(reports));
  }
}

void Rebuild::finish_survey(const Reports& reports) {
  members_ = choose_member_list(reports);
  check_loss_risk(reports);
  std::int64_t counter = options_.min_counter;
  for (const auto& [node, report] : reports) counter = std::max(counter, report.state.promise.counter);
  generation_ = {counter + 1, options_.nonce};
  begin_step(RebuildStep::kPromise, reports, {StoreQuery::kPromise, generation_});
}

void Rebuild::finish_promises(Reports reports) {
  std::set<std::uint64_t> digests;
  Reports sources;
  for (const auto& [node, report] : reports) {
    // It must not count as silent: the other rebuild may have had a majority with stores that forgot it.
    if (report.state.promise != generation_)
      throw RebuildInterruptedError(fmt::format("node {} has made a promise to another rebuild", node));
    if (digests.insert(report.digest).second) sources.emplace(node, report);
  }
  members_ = choose_member_list(reports);
  check_loss_risk(reports);
  promises_ = std::move(reports);
  begin_step(RebuildStep::kClusterRecords, sources, {StoreQuery::kClusterRecords});
}

void Rebuild::merge_cluster_records(const Reports& reports) {
  require_unchanged_stores(reports);
  RecordChanges changes;
  for (const auto& [node, report] : reports) {
    PlacementRecord placement = report.records.placement.value();
    ClusterRecord cluster_record = report.records.cluster_record.value();
    if (may_be_fork(report)) placement.generation = cluster_record.generation = kDemotedGeneration;
    records_.merge_placement(placement, changes);
    records_.merge_cluster_record(cluster_record, changes);
  }
  begin_step(RebuildStep::kJobs, reports, {StoreQuery::kJobs});
}

void Rebuild::merge_jobs(Reports& reports) {
  require_unchanged_stores(reports);
  queries_.clear();
  for (auto& [node, report] : reports) {
    if (report.next_job_id) queries_[node] = {.kind = StoreQuery::kJobs, .first_job_id = *report.next_job_id};
    for (StoredJob& job : report.records.jobs) {
      if (may_be_fork(report)) job.header.generation = kDemotedGeneration;
      // Any other job stays in its stores, and the coordinator reports it.
      if (job.header.stage == RecordStage::kDeleted ||
          records_.get_placement().has_version(job.header.placement_digest)) {
        RecordChanges changes;
        records_.merge_job(job, changes);
      }
    }
  }
  if (!queries_.empty()) return;
  begin_step(RebuildStep::kConfirm, promises_, {StoreQuery::kConfirm, generation_});
  for (auto& [node, query] : queries_) query.incarnation = promises_.at(node).incarnation;
}

void Rebuild::finish_confirmation(Reports reports) {
  std::erase_if(reports, [&](const auto& entry) {
    return entry.second.incarnation != promises_.at(entry.first).incarnation;
  });
  for (const auto& [node, report] : reports) {
    if (report.state.promise != generation_)
      throw RebuildInterruptedError(fmt::format("node {} has made a promise to a later rebuild", node));
  }
  RebuiltRecords result{.members = members_,
                        .confirmed_nodes = list_nodes(reports),
                        .placement = records_.get_placement(),
                        .cluster_record = records_.get_cluster_record(),
                        .may_have_lost_records = check_loss_risk(reports)};
  result.members.generation = generation_;
  if (const std::set<NodeId>& nodes = result.confirmed_nodes; !members_.has_majority(nodes)) {
    if (nodes.empty()) throw RebuildInterruptedError("no node has confirmed its promise");
    result.dropped_members = members_.members;
    result.dropped_members.insert(members_.previous_members.begin(), members_.previous_members.end());
    std::erase_if(result.dropped_members, [&](NodeId node) { return nodes.contains(node); });
    result.members = {.generation = generation_, .members = nodes, .changes = members_.changes};
    result.members.changes.next_id = 0;
  }
  std::uint64_t& node_id_count = result.members.changes.node_id_count;
  for (const auto& [node, report] : reports)
    node_id_count = std::max(node_id_count, report.required_id_count);
  if (!options_.is_automatic) result.members.changes.settled_generation = generation_;
  for (const auto& [job_id, job] : records_.get_jobs()) result.jobs.push_back(job);
  make_names_distinct(result.jobs);
  queries_.clear();
  result_ = std::move(result);
}

void Rebuild::begin_step(RebuildStep step, const Reports& recipients, const StoreQuery& query) {
  step_ = step;
  queries_.clear();
  for (const auto& [node, report] : recipients) queries_[node] = query;
}

/// Returns whether there is an accepted risk, and throws if there is another.
bool Rebuild::check_loss_risk(const Reports& reports) const {
  std::optional<std::string> risk = find_loss_risk(members_, reports, options_);
  if (!risk) risk = find_growth_risk(members_.members, nodes_, reports, options_);
  if (!risk) risk = find_migration_risk(members_, reports);
  if (!risk) risk = find_fork_risk(nodes_, reports);
  if (!risk && options_.is_automatic) risk = find_operator_decision(members_, reports);
  const bool awaits_node = options_.awaits_silent_nodes && reports.size() < nodes_.size();
  if (risk && (!options_.accepts_data_loss || awaits_node)) throw RebuildRefusedError(*risk);
  return risk.has_value();
}

void Rebuild::require_unchanged_stores(const Reports& reports) const {
  for (const auto& [node, query] : queries_) {
    if (!reports.contains(node) || reports.at(node).digest != promises_.at(node).digest)
      throw RebuildInterruptedError(
          fmt::format("node {} has not sent the records that it had at its promise", node));
  }
}

/// Such a store contributes only the jobs that no other has. If it merely lags, the others have all its
/// records.
bool Rebuild::may_be_fork(const StoreReport& report) const {
  const ListRelation relation = compare_member_lists(report.members, members_);
  return relation == ListRelation::kNewerByChange || relation == ListRelation::kDiverged;
}

}  // namespace dfamin
