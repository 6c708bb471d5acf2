#include "job/publication/stored_job_keys.h"

#include <fmt/core.h>

#include <bit>

#include "base/hash.h"
#include "job/records/job_lifecycle.h"
#include "records/record_order.h"
#include "storage/placement_log.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kRestoredEpochIncrement = 1024;
/// A restoration adds a condition for each put, and a few operations.
constexpr std::size_t kMaxPutCount = kMaxTransactionOperations / 4;
constexpr std::size_t kMaxPutBytes = kMaxTransactionBytes / 2;

std::string get_etcd_key(const JobKeys& keys, const std::string& entry_key) {
  for (const KeyMapping& mapping : list_stored_prefixes(keys)) {
    if (entry_key.starts_with(mapping.entry_key))
      return mapping.etcd_key + entry_key.substr(mapping.entry_key.size());
  }
  for (const KeyMapping& mapping : list_stored_keys(keys)) {
    if (entry_key == mapping.entry_key) return mapping.etcd_key;
  }
  throw CorruptDataError(fmt::format("a stored job has the unknown entry \"{}\"", entry_key));
}

std::string make_restored_head(const std::string& value) {
  auto record = decode_record(value).get<JobRecord>();
  if (get_stage(record) != RecordStage::kSealed) return value;
  record.epoch_number += kRestoredEpochIncrement;
  if (record.has_epoch())
    record.stall_job("its record was restored in etcd", "the restoration of its record in etcd");
  return encode_record(record);
}

}  // namespace

std::vector<KeyMapping> list_stored_keys(const JobKeys& keys) {
  return {{kHeadKey, keys.record},
          {kProgressKey, keys.progress},
          {"hash-key", keys.hash_key},
          {kFormerPlacementKey, keys.former_placement},
          {"symbol-hash", keys.symbol_hash},
          {"refused-input", keys.refused_input},
          {"ambiguous-digest", keys.ambiguous_digest},
          {"refused-tables", keys.refused_tables},
          {"refused-submission", keys.refused_submission}};
}

std::vector<KeyMapping> list_stored_prefixes(const JobKeys& keys) {
  return {{"part/", keys.part_prefix, 256},
          {"symbols/", keys.symbol_content_prefix, 2},
          {"unconfirmed/", keys.unconfirmed_prefix, 64}};
}

RecordStage get_stage(const JobRecord& record) {
  if (record.has_ended()) return RecordStage::kEnded;
  return record.state == JobState::kUploading ? RecordStage::kUploading : RecordStage::kSealed;
}

bool is_portable_head(const KeyValue& head) {
  return decode_record(head.value).value("creation_position", Revision{0}) != 0;
}

StoredJob decode_stored_head(const KeyValue& head) {
  const Job job = decode_job(head);
  const JobRecord& record = job.record;
  JobHeader header{.id = job.id,
                   .stage = get_stage(record),
                   .name = job.name,
                   .revision = job.revision,
                   .has_result = record.state == JobState::kComplete};
  if (record.has_ended()) {
    header.end_id = mix_bits(std::bit_cast<std::uint64_t>(record.finished_at) + header.has_result) | 1;
    header.end_revision = job.revision;
    header.keeps_fragments = record.may_be_forked || record.shares_id || may_share_id(record);
  }
  // Encoded anew if decode_job has derived fields from the create_revision.
  return {std::move(header),
          {{kHeadKey, {job.revision, is_portable_head(head) ? head.value : encode_record(record)}}}};
}

StoredJob decode_stored_tombstone(const KeyValue& tombstone) {
  return {{.id = decode_tombstone_id(tombstone.key),
           .stage = RecordStage::kDeleted,
           .revision = tombstone.mod_revision,
           .end_id = is_final_tombstone(tombstone) ? kFinalDeletionId : 0,
           .keeps_fragments = is_keeping_fragments(tombstone)}};
}

Operation make_tombstone_operation(const JobHeader& header) {
  return make_tombstone(header.id, header.name, header.keeps_fragments, header.end_id == kFinalDeletionId);
}

Operation make_entry_operation(const StoredJob& job, const std::string& key) {
  const std::string& value = job.entries.at(key).value;
  return make_put(get_etcd_key(JobKeys(job.header.name), key),
                  key == kHeadKey ? make_restored_head(value) : value);
}

std::vector<std::vector<std::string>> group_entry_keys(const StoredJob& job) {
  std::vector<std::string> keys;
  keys.reserve(job.entries.size());
  for (const auto& [key, entry] : job.entries) keys.push_back(key);
  // The single keys go with the head, so that no epoch starts without the progress.
  std::ranges::stable_sort(keys, {}, [](const std::string& key) {
    return std::pair(key != kHeadKey, key.find('/') != std::string::npos);
  });
  std::vector<std::vector<std::string>> groups;
  std::size_t size = 0;
  for (std::string& key : keys) {
    const std::size_t entry_size = job.entries.at(key).value.size();
    size += entry_size;
    if (groups.empty() || groups.back().size() == kMaxPutCount || size > kMaxPutBytes) {
      groups.emplace_back();
      size = entry_size;
    }
    groups.back().push_back(std::move(key));
  }
  return groups;
}

std::vector<std::vector<Operation>> make_import_operations(const StoredJob& job) {
  if (job.header.stage == RecordStage::kDeleted) return {{make_tombstone_operation(job.header)}};
  std::vector<std::vector<Operation>> transactions;
  for (const std::vector<std::string>& keys : group_entry_keys(job)) {
    std::vector<Operation>& operations = transactions.emplace_back();
    for (const std::string& key : keys) operations.push_back(make_entry_operation(job, key));
  }
  return transactions;
}

PlacementRecord decode_placement(const KeyValue& entry) {
  PlacementRecord placement{.encoded_log = entry.value};
  const storage::PlacementLog log(entry.value);
  std::uint64_t digest = 0;
  for (const storage::PlacementEvent& event : log.get_events()) {
    for (const std::uint32_t word : std::bit_cast<std::array<std::uint32_t, sizeof event / 4>>(event))
      digest = mix_bits(digest ^ word);
    placement.versions.resize(event.version);
    placement.versions.back() = {digest, entry.mod_revision};
  }
  return placement;
}

Operation make_placement_operation(const PlacementRecord& placement) {
  return make_put(kPlacementKey, placement.encoded_log);
}

}  // namespace dfamin
