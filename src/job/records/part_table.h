// The finished parts of a job.
#pragma once

#include "automaton/part.h"
#include "job/records/job_record.h"

namespace dfamin {

/// In ascending order.
std::vector<PartRecord> read_part_records(EtcdClient& etcd, const std::string& name, Consistency consistency);

struct NeighboringParts {
  std::vector<PartRecord> records;  ///< In ascending order.
  std::size_t total_count = 0;      ///< Of all finished parts.
  Compare is_current;               ///< Holds until a part is added that `records` would have to include.
};

/// Returns every part that overlaps the states from `first_state` to `end_state`, and at least one part if
/// there are any, whose header a new part must match. Reading all parts would be quadratic in the uploaders.
/// Linearizable.
NeighboringParts read_neighboring_parts(EtcdClient& etcd, const std::string& name, StateId first_state,
                                        StateId end_state);

/// Returns the argument of validate_parts. Messages name the part by `adjective` and its range.
Part describe_part(const PartRange& range, std::string_view adjective);
std::vector<Part> describe_stored_parts(std::span<const PartRecord> records);

}  // namespace dfamin
