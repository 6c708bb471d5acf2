// The finished parts of a job.
#pragma once

#include "automaton/part.h"
#include "job/job_record.h"

namespace dfamin {

/// In ascending order.
std::vector<PartRecord> read_part_records(EtcdClient& etcd, const std::string& name, Consistency consistency);

/// Returns the argument of validate_parts. Messages name the part by `adjective` and its range.
Part describe_part(const PartRange& range, std::string_view adjective);
std::vector<Part> describe_stored_parts(std::span<const PartRecord> records);

}  // namespace dfamin
