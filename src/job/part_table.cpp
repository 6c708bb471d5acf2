#include "job/part_table.h"

#include <fmt/core.h>

#include "job/job_table.h"

namespace dfamin {

std::vector<PartRecord> read_part_records(EtcdClient& etcd, const std::string& name,
                                          Consistency consistency) {
  const RangeResult result = etcd.get_prefix(JobKeys(name).part_prefix, consistency);
  std::vector<PartRecord> records;
  records.reserve(result.entries.size());
  for (const KeyValue& entry : result.entries)
    records.push_back(decode_record(entry.value).get<PartRecord>());
  return records;
}

Part describe_part(const PartRange& range, std::string_view adjective) {
  return {
      fmt::format("{} part (first_state {}, row_count {})", adjective, range.first_state, range.row_count),
      range.shape,
      {range.first_state, range.row_count}};
}

std::vector<Part> describe_stored_parts(std::span<const PartRecord> records) {
  std::vector<Part> parts;
  for (const PartRecord& record : records) parts.push_back(describe_part(record.range, "uploaded"));
  return parts;
}

}  // namespace dfamin
