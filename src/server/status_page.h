// The read-only status page. Its script only refreshes it.
#pragma once

#include <string>
#include <string_view>

#include "api/job_service.h"

namespace dfamin {

/// Returns the HTML of all jobs and nodes, with the details of the job `selected_name` or, if that is
/// empty, of the running or the newest one, and the progress or the problems of the others. Without a quorum
/// it shows the nodes and the cause.
std::string render_status_page(JobService& service, const std::string& selected_name);

std::string_view get_status_style_sheet();
std::string_view get_status_script();

}  // namespace dfamin
