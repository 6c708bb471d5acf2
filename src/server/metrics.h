#pragma once

#include <string>
#include <vector>

#include "api/job_service.h"

namespace dfamin {

/// Returns `samples` in the Prometheus text format, with the prefix "dfamin_". A name may end in a label set.
std::string format_metrics(const std::vector<MetricSample>& samples);

}  // namespace dfamin
