#include "api/part_ranges.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "base/hash.h"

namespace dfamin {

void append_to_runs(std::vector<PartRange>& runs, const PartRange& range) {
  if (range.row_count == 0) return;
  if (!runs.empty() && runs.back().get_end_state() == range.first_state && runs.back().shape == range.shape) {
    runs.back().row_count += range.row_count;
  } else {
    runs.push_back(range);
  }
}

UploadScope make_upload_scope(std::uint64_t upload_id, std::span<const PartRange> runs) {
  UploadScope scope{upload_id, runs.front().first_state, runs.back().get_end_state()};
  for (const PartRange& run : runs)
    scope.range_hash = mix_bits(scope.range_hash ^ (std::uint64_t{run.first_state} << 32 | run.row_count));
  return scope;
}

bool covers_scope(std::span<const PartRange> runs, const UploadScope& scope) {
  const auto run = std::ranges::upper_bound(runs, scope.first_state, {}, &PartRange::get_end_state);
  if (run == runs.end() || run->first_state > scope.first_state) return false;
  return scope.end_state <= run->get_end_state() || make_upload_scope(0, runs).range_hash == scope.range_hash;
}

void validate_part_count(std::string_view job_name, std::uint64_t part_count) {
  if (part_count <= kMaxPartCount) return;
  throw InvalidInputError(
      fmt::format("job {} would have at least {} parts, expected at most {}; write fewer, larger parts",
                  job_name, part_count, kMaxPartCount));
}

}  // namespace dfamin
