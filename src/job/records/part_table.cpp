#include "job/records/part_table.h"

#include <fmt/core.h>

#include "job/records/job_table.h"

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

std::vector<PartRecord> read_covering_parts(EtcdClient& etcd, const Job& job) {
  std::vector<PartRecord> parts = read_part_records(etcd, job.name, Consistency::kMonotonic);
  read_job(etcd, job.name, job.id);  // Proves that the parts are not those of a later job.
  validate_coverage(describe_stored_parts(parts));
  return parts;
}

std::vector<PartRecord> split_into_members(std::span<const PartRecord> records) {
  std::vector<PartRecord> parts;
  for (const PartRecord& record : records) {
    if (record.members.empty()) parts.push_back(record);
    StateId state = record.range.first_state;
    for (const auto& [row_count, hash] : record.members) {
      parts.push_back({.range = {record.range.shape, state, row_count}, .is_hashed = true, .hash = hash});
      state += row_count;
    }
  }
  return parts;
}

Dataset read_part_segments(SegmentStore& store, std::span<const PartRecord> parts) {
  Dataset segments;
  std::vector<SegmentRange> manifests;
  for (const PartRecord& part : parts) {
    std::ranges::copy(part.segments, std::back_inserter(segments));
    if (part.segments.empty()) manifests.push_back({part.manifest, 0, part.manifest.size});
  }
  for (const SharedBytes& manifest : store.read_ranges(manifests))
    std::ranges::copy(Bytes(manifest.bytes).reinterpret_as<DatasetSegment>(), std::back_inserter(segments));
  std::ranges::sort(segments, {}, &DatasetSegment::first_state);
  return segments;
}

UploadProgress read_upload_progress(EtcdClient& etcd, const std::string& name) {
  const JobKeys keys(name);
  const TransactionResult result = etcd.commit_transaction(
      {.on_success = {make_get_prefix(keys.part_prefix), make_get_prefix(keys.receipt_prefix),
                      make_get(keys.activity)}});
  UploadProgress progress;
  std::vector<std::pair<StateId, StateId>> ranges;
  for (const KeyValue& entry : result.entries[0]) {
    const auto range = decode_record(entry.value).at("range").get<PartRange>();
    progress.shape = range.shape;
    progress.finished_row_count += range.row_count;
    ranges.emplace_back(range.first_state, range.get_end_state());
  }
  for (const KeyValue& entry : result.entries[1]) {
    const nlohmann::json batch = decode_record(entry.value);
    if (result.entries[0].empty()) progress.shape = batch.at("part").get<PartRange>().shape;
    for (const nlohmann::json& receipt : batch.at("receipts"))
      ranges.emplace_back(receipt.at("first_state"), receipt.at("end_state"));
  }
  // The receipts of repeated uploads overlap.
  std::ranges::sort(ranges);
  StateId counted_end = 0;
  for (const auto& [first_state, end_state] : ranges) {
    if (end_state > counted_end) progress.row_count += end_state - std::max(first_state, counted_end);
    counted_end = std::max(counted_end, end_state);
  }
  for (const KeyValue& entry : result.entries[2])
    progress.activity_time = decode_record(entry.value).at("time");
  return progress;
}

NeighboringParts read_neighboring_parts(EtcdClient& etcd, const std::string& name, StateId first_state,
                                        StateId end_state) {
  const JobKeys keys(name);
  const std::string first_key = keys.get_part_key(std::uint64_t{first_state} + 1);
  const std::string following_key = keys.get_part_key(std::uint64_t{end_state} + 1);
  const std::string end_key = keys.get_part_key(UINT64_MAX);
  const TransactionResult result = etcd.commit_transaction(
      {.on_success = {make_get_range(keys.part_prefix, end_key, 1), make_get_range(first_key, following_key),
                      make_get_range(following_key, end_key, 1)}});
  // A new part that overlaps the states ends before the following part. Any first part may have another
  // header.
  NeighboringParts parts{
      .total_count = result.key_counts.at(0),
      .is_current = compare_no_write_after(result.entries[0].empty() ? keys.part_prefix : first_key,
                                           result.entries[2].empty() ? end_key : result.entries[2][0].key,
                                           result.revision)};
  std::string previous_key;
  for (const std::vector<KeyValue>& entries : result.entries) {
    for (const KeyValue& entry : entries) {
      if (std::exchange(previous_key, entry.key) != entry.key)
        parts.records.push_back(decode_record(entry.value).get<PartRecord>());
    }
  }
  return parts;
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
