#pragma once

#include <nlohmann/json.hpp>

#include "server/markup.h"

namespace dfamin {

/// Returns the section that compares the latest complete `jobs` of one series, or nothing if it has fewer
/// than two. The names of a series are equal up to their first digit. It is that of `selected_name` or, if
/// that is empty, the first such series among `jobs`.
Markup render_job_trend(const nlohmann::json& jobs, const std::string& selected_name);

}  // namespace dfamin
