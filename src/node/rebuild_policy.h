// When the nodes rebuild etcd by themselves. Pure functions. A rebuild is safe at any time, but stops all
// jobs for seconds and loads etcd, so it must not be the answer to an overload. See docs/design/records.md.
#pragma once

#include <map>

#include "base/clock.h"
#include "etcd/supervisor/voter_report.h"
#include "records/stored_records.h"

namespace dfamin {

/// Also the time in which the nodes of a later membership contact one that was rolled back.
inline constexpr std::chrono::seconds kMinStallDuration{5};

/// What a node tells a candidate for a rebuild.
struct StallReport {
  /// Since its store last learned of a completed publication, or its services started.
  std::chrono::milliseconds stall_duration{};
  bool is_candidate = false;  ///< It starts the rebuild once that is due, unless it yields to another.
  bool is_rebuilding = false;
  std::int64_t generation_counter = 0;  ///< Of the rebuilt etcd that the node uses or waits for, or 0.
  /// The rebuilds that have failed on it, plus one if its disk is nearly full.
  std::uint32_t failure_score = 0;
};

/// Whether `node` should leave the rebuild to `other_node`.
bool yields_rebuild(NodeId node, const StallReport& report, NodeId other_node,
                    const StallReport& other_report);

struct StallSurvey {
  MemberList members;
  std::map<NodeId, StallReport> reports;  ///< Of the members that answer.
  VoterList voters;
  std::vector<VoterReport> voter_reports;
  /// The rebuilds that the candidate has promised since the generation of its records.
  std::int64_t unpublished_rebuild_count = 0;
};

/// Returns how long a majority of the members must have had no publication. `base_timeout` is five failure
/// timeouts.
Clock::duration choose_stall_timeout(const StallSurvey& survey, Clock::duration base_timeout);

bool is_majority_stalled(const StallSurvey& survey, Clock::duration timeout);

/// Returns how long the member with `rank`, in the order of IDs, is stalled before it asks the others.
Clock::duration get_survey_delay(std::size_t rank, std::size_t member_count);

}  // namespace dfamin
