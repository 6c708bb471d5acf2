#pragma once

#include <chrono>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"

namespace dfamin {

/// Whether the host of the URL `endpoint` is this machine's name or one of its addresses. Resolves no name,
/// because a cluster has hundreds.
bool is_local_endpoint(const std::string& endpoint);

/// Chooses the node for each request. In order of priority it prefers a node that has not failed lately, one
/// whose host has not, for bulk data one that is not the coordinator, and one on this machine. Each selector
/// breaks ties by its own random order, so that many clients spread evenly. Not thread-safe.
class NodeSelector {
 public:
  /// A node that failed is avoided for this long.
  static constexpr std::chrono::seconds kFailurePenalty{30};
  /// Bulk requests rotate over at most this many equally preferred nodes. Other requests stay on one.
  static constexpr std::size_t kMaxBulkNodeCount = 8;

  /// Nodes are indexes into `endpoints`, which must not be empty.
  explicit NodeSelector(const std::vector<std::string>& endpoints);

  /// Selects one of `tried_nodes`, which have failed the same request, only if there is no other node.
  std::size_t select_node(bool is_bulk, Clock::time_point now, const std::set<std::size_t>& tried_nodes = {});
  void record_success(std::size_t node, bool is_coordinator);
  /// A node that `is_busy` with other requests works, so its host is not avoided.
  void record_failure(std::size_t node, Clock::time_point now, bool is_busy = false);

 private:
  struct Node {
    std::size_t host_index = 0;
    bool is_local = false;
    Clock::time_point penalty_end = Clock::time_point::min();
  };

  std::vector<Node> nodes_;
  std::vector<Clock::time_point> host_penalty_ends_;
  std::vector<std::size_t> random_order_;
  std::optional<std::size_t> coordinator_;
  std::size_t bulk_request_count_ = 0;
};

}  // namespace dfamin
