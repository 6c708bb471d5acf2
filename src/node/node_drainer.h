#pragma once

#include "job/publication/publication_client.h"
#include "job/scheduler/status_poller.h"

namespace dfamin {

/// On the coordinator, marks a removed node as drained, which lets `cluster remove` return. That takes a
/// finished repair on every healthy node, and then a survey of all jobs that finds the node's fragments on
/// running members, and a published member list without it. Until then it publishes the obstacle.
class NodeDrainer {
 public:
  NodeDrainer(const NodeContext& node, StatusPoller& poller, PublicationClient& publications);
  ~NodeDrainer();

 private:
  /// Each is a clause.
  struct Obstacles {
    std::vector<std::string> relocation;  ///< Data that can be rebuilt is not rebuilt yet.
    std::vector<std::string> data_loss;   ///< Data cannot be read now, and may depend on a removed node.
  };

  void drain_nodes();
  void add_repair_obstacle(const ClusterView& view, const std::vector<NodeId>& draining_nodes,
                           Obstacles& obstacles);
  void add_job_obstacles(const ClusterView& view, Obstacles& obstacles) const;
  /// Marks the node as drained and returns true, unless it is a member or `clauses` name an obstacle.
  bool finish_drain(const ClusterView& view, NodeId node_id, std::vector<std::string> clauses) const;
  void mark_drained(const ClusterView& view, NodeId node_id) const;
  void publish_obstacle(const ClusterView& view, NodeId node_id, const std::string& obstacle) const;

  const NodeContext node_;
  StatusPoller& poller_;
  PublicationClient& publications_;
  std::stop_source stop_source_;

  // Only `task_` uses this group.
  Clock::time_point next_survey_time_{};
  std::uint64_t fault_digest_ = 0;
  std::set<NodeId> repaired_nodes_;  ///< Those that have finished a repair since `fault_digest_` changed.

  PeriodicTask task_;
};

}  // namespace dfamin
