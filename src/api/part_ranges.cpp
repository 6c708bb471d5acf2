#include "api/part_ranges.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace dfamin {

void append_to_runs(std::vector<PartRange>& runs, const PartRange& range) {
  if (range.row_count == 0) return;
  if (!runs.empty() && runs.back().get_end_state() == range.first_state && runs.back().has_shape_of(range)) {
    runs.back().row_count += range.row_count;
  } else {
    runs.push_back(range);
  }
}

ShardFile describe_shard(const PartRange& range, std::string_view adjective) {
  return {fmt::format("{} shard {}", adjective, range.first_state),
          {range.shard_shape, static_cast<std::uint32_t>(range.first_state)}};
}

void validate_part_count(std::string_view job_name, std::uint64_t part_count) {
  if (part_count <= kMaxPartCount) return;
  throw InvalidInputError(
      fmt::format("job {} would have at least {} parts, expected at most {}; write fewer, larger parts",
                  job_name, part_count, kMaxPartCount));
}

}  // namespace dfamin
