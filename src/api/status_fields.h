// The fields of JobService's JSON objects as text, for the status page and the commands.
#pragma once

#include <ctime>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

namespace dfamin {

/// Whether the job is complete, failed or cancelled.
bool has_job_ended(const nlohmann::json& status);

/// The state, followed by the `queue_position`, refusals and the `data_status` if they are set: for example
/// "complete, data lost".
std::string format_job_state(const nlohmann::json& status);

/// Removes the counts that mean nothing before the job is sealed, or before it starts.
nlohmann::json omit_unknown_counts(nlohmann::json status);

/// Returns the value of the Phase called `name`, or -1.
int find_phase_index(const std::string& name);

std::string format_time(std::time_t unix_seconds);

/// The suffix of `name` selects the unit. Returns "-" for a field that is missing, null or empty.
std::string format_field(const nlohmann::json& object, const std::string& name);

/// The time from the start of the upload to the end of the job, or to now.
std::string format_elapsed_time(const nlohmann::json& status);

/// Returns the entries of `phase_seconds` in order of execution.
std::vector<std::pair<std::string, double>> list_phase_times(const nlohmann::json& status);

}  // namespace dfamin
