#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/clock.h"
#include "config/node_config.h"

namespace dfamin {

/// After this outage, others take over a node's duties. A restarted process is back sooner.
inline Clock::duration get_replacement_delay(const NodeConfig& config) { return 5 * config.failure_timeout; }

/// Since when each node has lacked something, such as its lease or its vote.
class OutageTimers {
 public:
  /// Afterwards exactly `node_ids` have a timer.
  void update_timers(const std::set<NodeId>& node_ids, Clock::time_point now) {
    std::erase_if(start_times_, [&](const auto& entry) { return !node_ids.contains(entry.first); });
    for (const NodeId node_id : node_ids) start_times_.try_emplace(node_id, now);
  }

  /// The longest outage comes first.
  std::vector<NodeId> list_started_before(Clock::time_point time) const {
    std::vector<NodeId> node_ids;
    for (const auto& [node_id, start_time] : start_times_) {
      if (start_time < time) node_ids.push_back(node_id);
    }
    std::ranges::stable_sort(node_ids, {}, [&](NodeId node_id) { return start_times_.at(node_id); });
    return node_ids;
  }

 private:
  std::map<NodeId, Clock::time_point> start_times_;
};

}  // namespace dfamin
