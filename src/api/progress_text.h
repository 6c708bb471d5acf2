// How far a job has come, as text for the status page and the commands. `status` is of
// JobService::get_status.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

namespace dfamin {

/// From 0 to 1. The phases have equal shares, so it is no measure of time.
double estimate_fraction(const nlohmann::json& status);

/// The position within the state or phase, for example "round 17, 1.2M blocks, jump, 57 exchanges". Is empty
/// if there is nothing to tell.
std::string describe_position(const nlohmann::json& status);

/// For example "about 3 min 5 s", or "unknown" and why. Requires that the job has not ended.
std::string describe_time_left(const nlohmann::json& status);

/// The seconds since `last_progress_at`, by the cluster's clock. Is 0 for a job that is queued or has ended.
double get_idle_seconds(const nlohmann::json& status);

/// `recovery` is an element of `recoveries`.
std::string describe_recovery(const nlohmann::json& recovery);

/// Pairs of a label and a text.
using LabeledTexts = std::vector<std::pair<std::string, std::string>>;

/// The hosts that the texts add to the IDs of nodes.
using NodeHosts = std::map<int, std::string>;

/// The slow and the excluded nodes, if there are any.
LabeledTexts list_node_warnings(const nlohmann::json& status, const NodeHosts& hosts = {});

/// Those of the position, the time left, the last progress, the result size, the node warnings and the delays
/// that apply.
LabeledTexts summarize_progress(const nlohmann::json& status, const NodeHosts& hosts = {});

}  // namespace dfamin
