#include "records/record_database.h"

#include <fmt/core.h>

namespace dfamin {

std::string make_recovered_name(const std::string& name, JobId job_id) {
  constexpr std::size_t kMaxNameLength = 128;  // As in validate_job_name.
  const std::string suffix = fmt::format(".recovered-{}", job_id);
  return name.ends_with(suffix) ? name : name.substr(0, kMaxNameLength - suffix.size()) + suffix;
}

}  // namespace dfamin
