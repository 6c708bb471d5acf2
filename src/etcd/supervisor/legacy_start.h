// The start of a rebooted or restored voter while no node stores records, as in the upgrade from a release
// before 0.5.0. Then only etcd has the jobs, so it cannot be rebuilt. A pure function.
#pragma once

#include "etcd/supervisor/voter_report.h"

namespace dfamin {

/// Returns why `self`, whose disk is kReplaced or kRebooted, must not start yet, or nothing if it may.
/// `peers` are the reports of the other nodes that answered; none has a leader.
///
/// It waits until all voters answer, so that every acknowledged write is in a log that was reported. It then
/// starts if its log is the most complete, or if it is among the first voters of a quorum when those that run
/// come first and the rest are ordered by log. So the running voters that lack a write are no quorum.
std::optional<std::string> find_legacy_start_obstacle(const VoterReport& self,
                                                      const std::vector<VoterReport>& peers);

}  // namespace dfamin
