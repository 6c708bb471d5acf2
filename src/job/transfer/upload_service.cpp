#include "job/transfer/upload_service.h"

#include "api/input_check.h"
#include "automaton/input_segment.h"
#include "job/records/job_table.h"
#include "job/records/part_table.h"
#include "job/scheduler/planning.h"
#include "job/transfer/input_identity.h"
#include "job/transfer/receipt.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxPartCount = 65'536;
constexpr std::size_t kMaxCachedKeyCount = 256;
/// A record with all its members takes about 20 KB.
constexpr std::size_t kPartsPerTransaction = kMaxTransactionBytes / (100 * kMaxMemberCount);

/// Throws JobConflictError if `new_parts` overlap the stored ones or have another header.
void require_compatible_parts(const Job& job, const NeighboringParts& stored,
                              std::span<const Part> new_parts) {
  if (stored.total_count + new_parts.size() > kMaxPartCount) {
    throw InvalidInputError(fmt::format("job {} would have {} parts, expected at most {}", job.name,
                                        stored.total_count + new_parts.size(), kMaxPartCount));
  }
  std::vector<Part> parts = describe_stored_parts(stored.records);
  parts.insert(parts.end(), new_parts.begin(), new_parts.end());
  try {
    validate_parts(parts);
  } catch (const InvalidInputError& error) {
    reject_different_input(job.name, error.what());
  }
}

bool covers_sealed_input(const Job& job, std::span<const FinishedPart> parts) {
  const Shape& shape = job.record.specification.shape;
  std::uint64_t row_count = 0;
  for (const FinishedPart& part : parts) row_count += part.range.row_count;
  return row_count == shape.state_count && parts[0].range.shape == shape;
}

void validate_members(const FinishedPart& part) {
  std::uint64_t row_count = 0;
  RowHash hash;
  for (const PartMember& member : part.members) {
    row_count += member.row_count;
    hash += member.hash;
  }
  if (part.members.empty() ||
      (part.members.size() <= kMaxMemberCount && row_count == part.range.row_count && hash == part.hash &&
       std::ranges::count(part.members, 0, &PartMember::row_count) == 0))
    return;
  throw InvalidInputError(
      fmt::format("part at state {}: expected at most {} non-empty members that add up to it",
                  part.range.first_state, kMaxMemberCount));
}

/// Throws JobConflictError unless the rows of `stored` have `hash`.
void require_hash(const NodeContext& node, const Job& job, std::span<PartRecord> stored,
                  const RowHash& hash) {
  hash_stored_parts(node, job, stored);
  RowHash stored_hash;
  for (const PartRecord& record : stored) stored_hash += record.hash;
  if (hash == stored_hash) return;
  reject_different_input(job.name,
                         fmt::format("states {} to {} have other rows", stored.front().range.first_state,
                                     stored.back().range.get_end_state() - 1));
}

/// Returns the non-empty `parts` that are not stored. Throws if one differs from its stored version, or if
/// only some of its members are stored.
std::vector<FinishedPart> select_new_parts(const NodeContext& node, const Job& job,
                                           const NeighboringParts& stored,
                                           std::span<const FinishedPart> parts) {
  std::vector<PartRecord> stored_members = split_into_members(stored.records);
  const auto is_stored = [&](const PartRecord& member) {
    const auto found = std::ranges::partition_point(stored_members, [&](const PartRecord& other) {
      return other.range.get_end_state() < member.range.get_end_state();
    });
    if (found == stored_members.end() || found->range != member.range) return false;
    require_hash(node, job, {found, 1}, member.hash);
    return true;
  };
  std::vector<FinishedPart> new_parts;
  std::vector<Part> descriptions;
  for (const FinishedPart& part : parts) {
    const PartRecord record{.range = part.range, .hash = part.hash, .members = part.members};
    if (std::ranges::all_of(split_into_members({&record, 1}), is_stored)) continue;
    descriptions.push_back(describe_part(part.range, "new"));
    if (part.range.row_count > 0) new_parts.push_back(part);
  }
  require_compatible_parts(job, stored, descriptions);
  return new_parts;
}

ValidSegment validate_segment(ByteSpan segment, const PartRange& part, std::uint64_t checksum,
                              const RowHashKey& key) {
  const Part description = describe_part(part, "new");
  validate_parts({&description, 1});
  try {
    const ValidSegment valid = validate_input_segment(segment, part.shape, key);
    const SegmentSummary& summary = valid.summary;
    if (valid.min_state < part.first_state || valid.max_state >= part.get_end_state()) {
      throw CorruptDataError(fmt::format("rows from state {} exceed the part", summary.range.first_state));
    }
    if (summary.checksum != checksum) {
      throw CorruptDataError(
          fmt::format("checksum is {:016x}, expected {:016x}", summary.checksum, checksum));
    }
    return valid;
  } catch (const CorruptDataError& error) {
    throw InvalidInputError(fmt::format("{}: invalid segment: {}", description.path, error.what()));
  }
}

}  // namespace

UploadSession UploadService::begin_upload(const std::string& name, const PartRange& part) {
  UploadSession session = open_session(name, part);
  session.hash_key = get_hash_key(name, session.job_id);
  return session;
}

UploadSession UploadService::open_session(const std::string& name, const PartRange& part) {
  const JobKeys keys(name);
  const Part description = describe_part(part, "new");
  validate_parts({&description, 1});
  if (node_.mirror.get_snapshot()->find_job(name) == nullptr)
    require_capacity_for_shape(part.shape, *node_.membership.get_view(), node_.config.initial_hosts.size());
  const TransactionResult result = node_.etcd.commit_transaction(
      {{compare_create_revision(keys.record, 0)},
       {make_put(keys.record, encode_record(JobRecord{.created_at = get_unix_time()})),
        keys.make_activity_update()},
       {make_get(keys.record), make_get_prefix(keys.get_receipt_prefix(part.first_state)),
        keys.make_activity_update(), make_delete(keys.upload_error)}});
  if (result.succeeded) {
    spdlog::info("event=job_created job={} job_id={}", name, result.revision);
    return {static_cast<JobId>(result.revision)};
  }

  const Job job = decode_job(result.entries[0].at(0));
  require_not_abandoned(job);
  if (job.record.state != JobState::kUploading && job.record.specification.shape == part.shape) {
    return {job.id, /*is_stored=*/true};
  }
  const NeighboringParts other_parts =
      read_neighboring_parts(node_.etcd, name, part.first_state, part.get_end_state());
  if (std::ranges::count(split_into_members(other_parts.records), part, &PartRecord::range) > 0)
    return {job.id, /*is_stored=*/true};
  require_compatible_parts(job, other_parts, {&description, 1});
  return {job.id, /*is_stored=*/false, receipt_log_.collect_receipts(job.id, part, result.entries[1])};
}

SegmentReceipt UploadService::store_segment(const std::string& name, JobId job_id, const PartRange& part,
                                            std::uint64_t checksum, Bytes segment) {
  // A stale mirror is harmless here: finish_parts decides whether the segment counts.
  const auto snapshot = node_.mirror.get_snapshot();
  const Job* mirrored = snapshot->find_job(name);
  if (mirrored == nullptr || mirrored->id != job_id || mirrored->record.has_ended()) {
    const Job job = read_job(node_.etcd, name, job_id);
    require_not_abandoned(job);
    job_id = job.id;
  }
  const ValidSegment valid = validate_segment(segment, part, checksum, get_hash_key(name, job_id));
  const SegmentSummary& summary = valid.summary;
  const SegmentRef stored =
      node_.storage.open_store(job_id)->put_segment(std::move(segment), Retention::kInput).get();
  SegmentReceipt receipt = issue_receipt({{stored, summary.range.first_state, summary.range.get_end_state(),
                                           summary.piece_count, summary.permuted_piece_count},
                                          summary.patch_count,
                                          checksum,
                                          valid.digest,
                                          valid.hash},
                                         job_id, part.shape);
  receipt_log_.add_receipt(name, job_id, part, receipt);
  return receipt;
}

void UploadService::finish_parts(const std::string& name, JobId job_id, std::span<const FinishedPart> parts) {
  std::vector<Part> descriptions;
  for (const FinishedPart& part : parts) descriptions.push_back(describe_part(part.range, "new"));
  validate_parts(descriptions);
  std::ranges::for_each(parts, validate_members);
  for (std::vector<FinishedPart> pending(parts.begin(), parts.end()); !pending.empty();) {
    StateId first_state = kNoState;
    StateId end_state = 0;
    for (const FinishedPart& part : pending) {
      first_state = std::min(first_state, part.range.first_state);
      end_state = std::max(end_state, part.range.get_end_state());
    }
    // The job is read last, which proves that the parts are its own.
    const NeighboringParts stored = read_neighboring_parts(node_.etcd, name, first_state, end_state);
    const Job job = read_job(node_.etcd, name, job_id);
    require_not_abandoned(job);
    const bool is_sealed = job.record.state != JobState::kUploading;
    if (is_sealed && covers_sealed_input(job, pending)) {
      // The two may be divided differently.
      std::vector<PartRecord> records = read_covering_parts(node_.etcd, job);
      RowHash hash;
      for (const FinishedPart& part : pending) hash += part.hash;
      return require_hash(node_, job, records, hash);
    }
    pending = select_new_parts(node_, job, stored, pending);
    // If it was sealed after `stored` was read, the next iteration finds parts that leave no gap.
    if (is_sealed || pending.empty()) continue;
    const std::size_t batch_size = std::min(pending.size(), kPartsPerTransaction);
    if (try_record_parts(job, std::span(pending).last(batch_size), stored.is_current))
      pending.resize(pending.size() - batch_size);
  }
}

RowHashKey UploadService::get_hash_key(const std::string& name, JobId job_id) {
  std::unique_lock lock(mutex_);
  if (const auto cached = hash_keys_.find(job_id); cached != hash_keys_.end()) return cached->second;
  lock.unlock();
  const RowHashKey key = load_hash_key(node_.etcd, name, job_id);
  lock.lock();
  if (hash_keys_.size() >= kMaxCachedKeyCount) hash_keys_.erase(hash_keys_.begin());
  return hash_keys_[job_id] = key;
}

bool UploadService::try_record_parts(const Job& job, std::span<const FinishedPart> parts,
                                     const Compare& neighbors_are_current) const {
  const auto store = node_.storage.open_store(job.id);
  std::vector<std::pair<PartRecord, std::future<SegmentRef>>> writes;
  for (const FinishedPart& part : parts) {
    auto& [record, write] = writes.emplace_back(assemble_part(part, job.id), std::future<SegmentRef>());
    if (record.segments.size() == 1) continue;
    const Dataset segments = std::exchange(record.segments, {});
    write = store->put_segment(Bytes(std::as_bytes(std::span(segments))), Retention::kInput);
  }
  const JobKeys keys(job.name);
  Transaction transaction{{keys.compare_is_uploading(job.id), neighbors_are_current},
                          {keys.make_activity_update()}};
  for (auto& [record, write] : writes) {
    if (write.valid()) record.manifest = write.get();
    transaction.on_success.push_back(
        make_put(keys.get_part_key(record.range.get_end_state()), encode_record(record)));
    transaction.on_success.push_back(make_delete_prefix(keys.get_receipt_prefix(record.range.first_state)));
  }
  return node_.etcd.commit_transaction(transaction).succeeded;
}

void expire_uploads(const NodeContext& node) {
  const double cutoff_time = get_unix_time() - static_cast<double>(node.config.upload_expiry.count());
  const auto snapshot = node.mirror.get_snapshot();
  for (const auto& [name, job] : snapshot->jobs) {
    if (job->record.state != JobState::kUploading || job->record.created_at > cutoff_time) continue;
    const JobKeys keys(name);
    const std::optional<KeyValue> activity = node.etcd.get_key(keys.activity);
    if (activity && decode_record(activity->value).at("time").get<double>() < cutoff_time &&
        erase_job(node.etcd, name,
                  {keys.compare_is_uploading(job->id),
                   compare_mod_revision(keys.activity, activity->mod_revision)})) {
      spdlog::warn("event=upload_expired job={} job_id={}", name, job->id);
    }
  }
}

}  // namespace dfamin
