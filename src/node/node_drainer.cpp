#include "node/node_drainer.h"

#include <fmt/format.h>

#include "cluster/membership/records.h"
#include "cluster/membership/stored_cluster_keys.h"
#include "etcd/client/etcd_admin.h"
#include "job/records/job_table.h"
#include "node/audit_record.h"
#include "node/job_survey.h"
#include "node/name_list.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kCheckInterval = 1000ms;
constexpr auto kPausePerNode = 25ms;

std::string describe_nodes(const ClusterView& view, const std::set<NodeId>& node_ids) {
  std::vector<std::string> names;
  for (const NodeId node_id : node_ids) {
    const bool is_down = !view.nodes.contains(node_id) || !view.nodes.at(node_id).is_running();
    names.push_back(fmt::format("node {}{}", node_id, is_down ? " (down)" : ""));
  }
  return names.empty() ? "the other nodes" : join_names(std::move(names));
}

/// Returns the nodes with an etcd member that `view` does not show, so that `cluster remove` would not wait
/// for it. The promotion of a learner may be under way, after which the quorum can need it.
std::set<NodeId> list_unrecorded_voters(const NodeContext& node, const ClusterView& view) {
  std::set<NodeId> node_ids;
  for (const EtcdMember& member : list_members(node.etcd)) {
    const std::optional<NodeAddress> address = find_member_address(member.peer_url, view, {});
    if (address && !view.nodes.at(address->id).voter) node_ids.insert(address->id);
  }
  return node_ids;
}

/// Also true during the change that removes the node, and before the first list.
bool is_in_member_list(EtcdClient& etcd, NodeId node_id) {
  const std::optional<KeyValue> entry = etcd.get_key(kMemberListKey);
  if (!entry) return true;
  const MemberList list = decode_member_list(entry->value);
  return list.members.contains(node_id) || list.previous_members.contains(node_id);
}

std::string describe_remaining_membership(const ClusterView& view) {
  std::set<NodeId> down_nodes;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.is_member() && !node.is_running()) down_nodes.insert(node_id);
  }
  return "it is still a member" +
         (down_nodes.empty() ? ""
                             : ", and the majority may need it without " + describe_nodes(view, down_nodes));
}

/// The jobs that have one kind of obstacle, and the nodes that they wait for.
struct BlockedJobs {
  void add_job(const Job& job, const SegmentSurvey& survey) {
    names.push_back("job " + job.name);
    awaited_nodes.insert(survey.awaited_nodes.begin(), survey.awaited_nodes.end());
  }

  std::vector<std::string> names;
  std::set<NodeId> awaited_nodes;
};

}  // namespace

NodeDrainer::NodeDrainer(const NodeContext& node, StatusPoller& poller, PublicationClient& publications)
    : node_(node),
      poller_(poller),
      publications_(publications),
      task_("draining removed nodes", kCheckInterval, [this] { drain_nodes(); }) {}

NodeDrainer::~NodeDrainer() { stop_source_.request_stop(); }

void NodeDrainer::drain_nodes() {
  const auto view = node_.membership.get_view();
  if (!view->is_coordinator(node_.config.address.id) || !node_.membership.is_connected()) return;
  std::vector<NodeId> draining_nodes;
  for (const auto& [node_id, node] : view->nodes) {
    if (!node.removed || node.drained) continue;
    // Up to release 0.3.0, only the key under kDrainedPrefix was written.
    if (node_.etcd.get_key(make_node_key(kDrainedPrefix, node_id))) return mark_drained(*view, node_id);
    if (node.data_loss_accepted && !node.is_running()) {
      if (finish_drain(*view, node_id, {})) return;
    } else {
      draining_nodes.push_back(node_id);
    }
  }
  const Clock::time_point start_time = Clock::now();
  if (draining_nodes.empty() || start_time < next_survey_time_) return;

  Obstacles obstacles;
  add_repair_obstacle(*view, draining_nodes, obstacles);
  add_job_obstacles(*view, obstacles);
  next_survey_time_ = Clock::now() + (Clock::now() - start_time) + kPausePerNode * std::ssize(view->nodes);
  const std::set<NodeId> joining_nodes = list_unrecorded_voters(node_, *view);
  // A node that has answered may have failed since.
  if (compute_fault_digest(*node_.membership.get_view(), {}) != compute_fault_digest(*view, {})) return;
  for (const NodeId node_id : draining_nodes) {
    std::vector<std::string> clauses = obstacles.relocation;
    if (!view->nodes.at(node_id).data_loss_accepted)
      clauses.insert(clauses.end(), obstacles.data_loss.begin(), obstacles.data_loss.end());
    if (joining_nodes.contains(node_id)) clauses.emplace_back("its etcd member has yet to leave");
    finish_drain(*view, node_id, std::move(clauses));
  }
}

bool NodeDrainer::finish_drain(const ClusterView& view, NodeId node_id,
                               std::vector<std::string> clauses) const {
  if (is_in_member_list(node_.etcd, node_id)) clauses.push_back(describe_remaining_membership(view));
  if (!clauses.empty()) {
    publish_obstacle(view, node_id, fmt::format("{}", fmt::join(clauses, "; ")));
    return false;
  }
  publications_.await_publication({});  // Until then, the stores may still have the earlier list.
  mark_drained(view, node_id);
  return true;
}

void NodeDrainer::add_repair_obstacle(const ClusterView& view, const std::vector<NodeId>& draining_nodes,
                                      Obstacles& obstacles) {
  const std::map<NodeId, NodeStatus> statuses = poller_.fetch_fresh_statuses(view);
  const std::uint64_t digest = compute_fault_digest(view, {});
  if (std::exchange(fault_digest_, digest) != digest) repaired_nodes_.clear();
  for (const auto& [node_id, status] : statuses) {
    if (std::ranges::includes(status.storage.drained_nodes, draining_nodes)) repaired_nodes_.insert(node_id);
  }
  std::map<std::string, std::set<NodeId>> nodes_by_obstacle;
  for (const NodeId node_id : view.get_healthy_node_ids()) {
    if (repaired_nodes_.contains(node_id)) continue;
    const std::string obstacle =
        statuses.contains(node_id) ? statuses.at(node_id).storage.redundancy_obstacle : "no reply";
    nodes_by_obstacle[obstacle.empty() ? "the repair has not started" : obstacle].insert(node_id);
  }
  for (const auto& [obstacle, node_ids] : nodes_by_obstacle) {
    if (obstacles.relocation.size() < kMaxNamedCount)
      obstacles.relocation.push_back(fmt::format("{}: {}", describe_nodes(view, node_ids), obstacle));
  }
}

void NodeDrainer::add_job_obstacles(const ClusterView& view, Obstacles& obstacles) const {
  BlockedJobs moving;
  BlockedJobs unreadable;
  BlockedJobs lost;
  std::set<NodeId> restarted_nodes;
  for (const Job& job : read_all_jobs(node_.etcd)) {
    const SegmentSurvey survey =
        survey_job(node_, job, SurveyedData::kAll, stop_source_.get_token()).segments;
    if (survey.has_lost_segment) {
      if (survey.has_segment_lost_elsewhere) continue;
      // Whichever node is removed, the job may need its fragments together with those of unmounted disks.
      lost.add_job(job, survey);
      restarted_nodes.insert(survey.restarted_nodes.begin(), survey.restarted_nodes.end());
      continue;
    }
    const bool is_readable = !survey.has_unreachable_segment && !survey.has_undetermined_segment;
    // Until the audit has noticed that the data is back, a download after the removal would be refused.
    const bool awaits_audit =
        is_readable && get_audit_record(node_.membership).get_readability(job) == Readability::kLost;
    if (!survey.is_relocated || awaits_audit) moving.add_job(job, survey);
    if (!is_readable) unreadable.add_job(job, survey);
  }
  if (!moving.names.empty()) {
    obstacles.relocation.insert(
        obstacles.relocation.begin(),
        fmt::format("its data is moving to other nodes: fragments of {} are not yet on {}",
                    join_names(moving.names), describe_nodes(view, moving.awaited_nodes)));
  }
  if (!lost.names.empty()) {
    obstacles.data_loss.push_back(fmt::format(
        "data of {} is lost, and may be on {}; each has restarted, so check that its disk is mounted, "
        "delete those jobs, or pass --accept-data-loss",
        join_names(lost.names), describe_nodes(view, restarted_nodes)));
  }
  if (!unreadable.names.empty()) {
    obstacles.data_loss.push_back(
        fmt::format("data of {} cannot be read from {}; start or repair those nodes, delete those jobs, or "
                    "pass --accept-data-loss",
                    join_names(unreadable.names), describe_nodes(view, unreadable.awaited_nodes)));
  }
}

void NodeDrainer::mark_drained(const ClusterView& view, NodeId node_id) const {
  const Transaction transaction{{view.coordinator->get_fence()},
                                {make_put(make_node_key(kRemovedPrefix, node_id), kDrainedValue),
                                 make_put(make_node_key(kDrainedPrefix, node_id), ""),
                                 make_delete(make_node_key(kDrainObstaclePrefix, node_id))}};
  if (node_.etcd.commit_transaction(transaction).succeeded)
    spdlog::info("event=node_drained node={}", node_id);
}

void NodeDrainer::publish_obstacle(const ClusterView& view, NodeId node_id,
                                   const std::string& obstacle) const {
  const std::string key = make_node_key(kDrainObstaclePrefix, node_id);
  if (const std::optional<KeyValue> entry = node_.etcd.get_key(key); !entry || entry->value != obstacle)
    node_.etcd.commit_transaction({{view.coordinator->get_fence()}, {make_put(key, obstacle)}});
}

}  // namespace dfamin
