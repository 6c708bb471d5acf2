#include "job/records/part_table.h"

#include <fmt/core.h>

#include "api/part_ranges.h"
#include "automaton/stored_numbers.h"
#include "base/serialization.h"
#include "job/records/job_table.h"
#include "job/records/paged_read.h"

namespace dfamin {
namespace {

/// An element of a PartRecord::member_list.
struct StoredMember {
  std::uint64_t row_count;
  std::array<std::uint64_t, 2> hash;
};

constexpr std::size_t kMaxMemberSegmentBytes = 1 << 20;

}  // namespace

std::vector<PartRecord> read_part_records(EtcdClient& etcd, const std::string& name) {
  std::vector<PartRecord> records;
  visit_part_records(etcd, name, 0, [&](nlohmann::json& fields) {
    fields.erase("members");
    records.push_back(fields);
    return true;
  });
  return records;
}

std::vector<PartRange> read_part_ranges(EtcdClient& etcd, SegmentStore& store, const Job& job,
                                        StateNumber first_state, std::size_t limit) {
  // The segments of such a job are deleted, so its groups are listed whole.
  const bool has_member_lists = !job.record.has_ended() || job.record.state == JobState::kComplete;
  std::vector<PartRecord> records;
  std::size_t range_count = 0;
  visit_part_records(etcd, job.name, first_state, [&](const nlohmann::json& fields) {
    const PartRecord& record = records.emplace_back(fields);
    const std::size_t listed_count = has_member_lists ? record.member_list.size / sizeof(StoredMember) : 0;
    if (record.range.first_state >= first_state)
      range_count += std::max({std::size_t{1}, record.members.size(), listed_count});
    return range_count < limit;
  });
  if (has_member_lists) read_members(store, records);
  std::vector<PartRange> ranges;
  for (const PartRecord& record : records) {
    for (const PartRecord& member : split_into_members({&record, 1})) {
      if (member.range.first_state >= first_state && ranges.size() < limit) ranges.push_back(member.range);
    }
  }
  return ranges;
}

std::vector<SegmentReceipt> parse_saved_receipts(const nlohmann::json& batch) {
  std::vector<SegmentReceipt> receipts;
  for (const auto& receipt : batch.at("receipts")) {
    // One of release 0.1.0 has no hash, and does not prove which rows are stored.
    if (receipt.contains("hash")) receipts.push_back(receipt.get<SegmentReceipt>());
  }
  return receipts;
}

std::vector<SegmentReceipt> read_saved_receipts(EtcdClient& etcd, const std::string& name,
                                                const PartRange& part) {
  std::vector<SegmentReceipt> receipts;
  visit_records(etcd, JobKeys(name).get_receipt_prefix(part.first_state), [&](const nlohmann::json& batch) {
    if (batch.at("part").get<PartRange>() != part) return true;
    std::ranges::move(parse_saved_receipts(batch), std::back_inserter(receipts));
    return true;
  });
  return receipts;
}

void require_covering_parts(EtcdClient& etcd, const Job& job, std::span<const PartRecord> parts) {
  std::vector<PartRange> runs;
  for (const PartRecord& part : parts) append_to_runs(runs, part.range);
  // The first two runs show the first gap.
  runs.resize(std::min<std::size_t>(runs.size(), 2));
  std::vector<Part> descriptions;
  descriptions.reserve(runs.size());
  for (const PartRange& run : runs) descriptions.push_back(describe_part(run, "uploaded"));
  try {
    if (parts.empty() || !parts[0].range.is_shard()) {
      validate_coverage(descriptions);
    } else {
      std::vector<ShardFile> shards(parts.size());
      std::ranges::transform(parts, shards.begin(),
                             [](const PartRecord& part) { return describe_shard(part.range, "uploaded"); });
      validate_shard_coverage(shards);
    }
  } catch (const InvalidInputError&) {
    read_job(etcd, job.name, job.id);
    throw;
  }
}

std::vector<PartRecord> read_covering_parts(EtcdClient& etcd, const Job& job) {
  std::vector<PartRecord> parts = read_part_records(etcd, job.name);
  require_covering_parts(etcd, job, parts);
  return parts;
}

void write_members(SegmentStore& store, std::span<PartRecord* const> parts) {
  std::vector<std::pair<PartRecord*, std::shared_future<SegmentRef>>> writes;
  ByteWriter content;
  std::uint64_t size = 0;
  const auto write_content = [&] {
    if (std::exchange(size, 0) == 0) return;
    const auto segment =
        store.put_segment(std::exchange(content, {}).take_bytes(), Retention::kResult).share();
    for (auto write = writes.rbegin(); write != writes.rend() && !write->second.valid(); ++write)
      write->second = segment;
  };
  for (PartRecord* part : parts) {
    const std::vector<PartMember> members = std::exchange(part->members, {});
    if (members.size() < 2) continue;  // The record stands for its only member.
    for (const PartMember& member : members)
      content.write_value(StoredMember{member.row_count, member.hash.words});
    part->member_list = {.offset = size, .size = members.size() * sizeof(StoredMember)};
    size += part->member_list.size;
    writes.emplace_back(part, std::shared_future<SegmentRef>());
    if (size >= kMaxMemberSegmentBytes) write_content();
  }
  write_content();
  for (const auto& [part, segment] : writes) part->member_list.segment = segment.get();
}

void read_members(SegmentStore& store, std::span<PartRecord> parts) {
  std::vector<SegmentRange> ranges;
  for (const PartRecord& part : parts) {
    if (part.member_list.size > 0) ranges.push_back(part.member_list);
  }
  if (ranges.empty()) return;
  const std::vector<SharedBytes> lists = store.read_ranges(ranges);
  auto list = lists.begin();
  for (PartRecord& part : parts) {
    if (part.member_list.size == 0) continue;
    part.members.clear();
    for (const auto& [row_count, hash] : Bytes((list++)->bytes).reinterpret_as<StoredMember>())
      part.members.push_back({row_count, {hash}});
  }
}

std::vector<PartRecord> split_into_members(std::span<const PartRecord> records) {
  std::vector<PartRecord> parts;
  for (const PartRecord& record : records) {
    if (record.members.empty()) parts.push_back(record);
    StateNumber state = record.range.first_state;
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
  for (const SharedBytes& manifest : store.read_ranges(manifests)) {
    for (ByteReader reader(manifest.bytes); !reader.get_remaining().empty();)
      segments.push_back(read_segment(reader, get_id_width(parts[0].range.shape.state_count)));
  }
  std::ranges::sort(segments, {}, &DatasetSegment::first_state);
  return segments;
}

UploadProgress read_upload_progress(EtcdClient& etcd, const std::string& name) {
  const JobKeys keys(name);
  UploadProgress progress;
  std::vector<std::pair<StateNumber, StateNumber>> ranges;
  // Before the parts, because finishing a part deletes its receipts.
  visit_records(etcd, keys.receipt_prefix, [&](const nlohmann::json& batch) {
    const auto range = batch.at("part").get<PartRange>();
    progress.shape = range.shape;
    progress.has_shards = range.is_shard();
    for (const nlohmann::json& receipt : batch.at("receipts"))
      ranges.emplace_back(receipt.at("first_state"), receipt.at("end_state"));
    return true;
  });
  visit_part_records(etcd, name, 0, [&](const nlohmann::json& fields) {
    const auto range = fields.at("range").get<PartRange>();
    progress.shape = range.shape;
    progress.has_shards = range.is_shard();
    progress.finished_row_count += range.row_count;
    ranges.emplace_back(range.first_state, range.get_end_state());
    return true;
  });
  // The receipts of repeated uploads overlap.
  std::ranges::sort(ranges);
  StateNumber counted_end = 0;
  for (const auto& [first_state, end_state] : ranges) {
    if (end_state > counted_end) progress.row_count += end_state - std::max(first_state, counted_end);
    counted_end = std::max(counted_end, end_state);
  }
  if (const auto activity = etcd.get_key(keys.activity))
    progress.activity_time = decode_record(activity->value).at("time");
  return progress;
}

NeighboringParts read_neighboring_parts(EtcdClient& etcd, const std::string& name,
                                        std::span<const PartRange> ranges) {
  const JobKeys keys(name);
  const auto get_first_key = [&](std::size_t index) {
    return keys.get_part_key(index < ranges.size() ? std::uint64_t{ranges[index].first_state} + 1
                                                   : UINT64_MAX);
  };
  // etcd visits all keys of a range, whatever the limit, so each range ends where the next one begins.
  Transaction transaction;
  for (std::size_t index = 0; index < ranges.size(); ++index)
    transaction.on_success.push_back(make_get_range(get_first_key(index), get_first_key(index + 1), 1));
  transaction.on_success.push_back(make_get_range(keys.part_prefix, get_first_key(ranges.size()), 1));
  const PagePermit permit;
  const TransactionResult result = etcd.commit_transaction(transaction);

  NeighboringParts parts{.total_count = result.key_counts.back()};
  if (parts.total_count == 0) return parts;
  parts.first_part = decode_record(result.entries.back().at(0).value).at("range").get<PartRange>();
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    for (const KeyValue& entry : result.entries[index]) parts.records.push_back(decode_record(entry.value));
  }
  std::erase_if(parts.records, [&](const PartRecord& record) {
    const auto range =
        std::ranges::upper_bound(ranges, record.range.first_state, {}, &PartRange::get_end_state);
    return range == ranges.end() || range->first_state >= record.range.get_end_state();
  });
  return parts;
}

PartRecord* NeighboringParts::find_overlap(const PartRange& range) {
  const auto next = std::ranges::upper_bound(
      records, range.first_state, {}, [](const PartRecord& record) { return record.range.get_end_state(); });
  return next != records.end() && next->range.first_state < range.get_end_state() ? &*next : nullptr;
}

void validate_new_part(const PartRange& part, const PartRange* other, std::string_view other_adjective) {
  if (other != nullptr && other->is_shard() != part.is_shard())
    throw InvalidInputError("an input cannot have both shard files and parts");
  if (!part.is_shard()) {
    std::vector descriptions{describe_part(part, "new")};
    if (other != nullptr) descriptions.insert(descriptions.begin(), describe_part(*other, other_adjective));
    return validate_parts(descriptions);
  }
  std::vector descriptions{describe_shard(part, "new")};
  if (part != make_shard_range(part.shard_shape, descriptions[0].header.shard_index))
    throw InvalidInputError("the range of a shard file differs from its shard_shape");
  if (part.shard_shape.shard_count > kMaxPartCount) {
    throw InvalidInputError(fmt::format("shard_count is {}, expected at most {} for a job",
                                        part.shard_shape.shard_count, kMaxPartCount));
  }
  if (other != nullptr) descriptions.insert(descriptions.begin(), describe_shard(*other, other_adjective));
  validate_shards(descriptions);
}

Part describe_part(const PartRange& range, std::string_view adjective) {
  return {
      fmt::format("{} part (first_state {}, row_count {})", adjective, range.first_state, range.row_count),
      range.shape,
      {range.first_state, range.row_count}};
}

}  // namespace dfamin
