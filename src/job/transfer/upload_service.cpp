#include "job/transfer/upload_service.h"

#include <absl/random/random.h>

#include "api/part_ranges.h"
#include "api/protocol.h"
#include "automaton/input_segment.h"
#include "engine/run_count.h"
#include "job/records/job_lifecycle.h"
#include "job/records/legacy_submission.h"
#include "job/records/symbol_store.h"
#include "job/scheduler/planning.h"
#include "job/transfer/input_identity.h"
#include "job/transfer/receipt.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxCachedKeyCount = 256;
/// A record with all its members takes about 20 KB.
constexpr std::size_t kPartsPerTransaction = kMaxTransactionBytes / (100 * kMaxMemberCount);

constexpr std::chrono::seconds kContentionTimeout{30};
constexpr int kMaxContentionPauseMilliseconds = 200;

Job read_active_job(EtcdClient& etcd, const std::string& name, JobId job_id) {
  Job job = read_job(etcd, name, job_id);
  require_not_abandoned(job);
  return job;
}

/// Throws InvalidInputError unless `part` is valid and may follow `previous`, which may be null.
void validate_next_part(const PartRange* previous, const PartRange& part) {
  std::vector descriptions{describe_part(part, "new")};
  if (previous != nullptr) descriptions.push_back(describe_part(*previous, "new"));
  validate_parts(descriptions);
}

/// For the requests that tell a client the job's ID. All others must have that.
void require_job_id(const Job& job, JobId job_id) {
  if (job_id != 0 || !job.record.requires_job_id) return;
  throw InvalidInputError(fmt::format(
      "job {} accepts uploads only with --job-id and the ID that `dfamin create` printed for this input",
      job.name));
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

/// Validates `parts`, and returns the non-empty ones.
PartList sort_parts(std::span<const FinishedPart> parts) {
  PartList sorted;
  for (const FinishedPart& part : parts) {
    const PartRange header{parts[0].range.shape};
    validate_next_part(&header, part.range);
    validate_members(part);
    if (part.range.row_count > 0) sorted.push_back(&part);
  }
  std::ranges::sort(sorted, {}, [](const FinishedPart* part) { return part->range.first_state; });
  for (std::size_t index = 1; index < sorted.size(); ++index)
    validate_next_part(&sorted[index - 1]->range, sorted[index]->range);
  return sorted;
}

ValidSegment validate_segment(ByteSpan segment, const PartRange& part, std::uint64_t checksum,
                              const RowHashKey& key, DigestFormula formula) {
  validate_next_part(nullptr, part);
  try {
    const ValidSegment valid = validate_input_segment(segment, part.shape, key, formula);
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
    throw InvalidInputError(
        fmt::format("{}: invalid segment: {}", describe_part(part, "new").path, error.what()));
  }
}

}  // namespace

PartCheckResult UploadService::check_parts(const std::string& name, JobId job_id,
                                           const PartCheck& check) const {
  if (check.parts.size() > kMaxCheckedPartCount ||
      std::ranges::adjacent_find(check.parts, std::greater_equal(), &PartRange::first_state) !=
          check.parts.end())
    throw InvalidInputError(
        fmt::format("parts: expected at most {}, in ascending order", kMaxCheckedPartCount));
  const PartRange* previous = nullptr;
  for (const PartRange& part : check.parts) validate_next_part(std::exchange(previous, &part), part);
  const std::optional<Job> job =
      job_id == 0 ? find_job(node_.etcd, name) : read_job(node_.etcd, name, job_id);
  if (!job) return {};
  require_job_id(*job, job_id);
  require_not_abandoned(*job);
  if (job_id == 0) forget_legacy_upload(node_.etcd, *job);
  return check_part_headers(node_, *job, check);
}

UploadSession UploadService::begin_upload(const std::string& name, const PartRange& part,
                                          const BeginOptions& options) {
  const JobKeys keys(name);
  validate_next_part(nullptr, part);
  const auto snapshot = node_.mirror.get_snapshot();
  if (const Job* known = snapshot->find_job(name);
      known == nullptr || known->record.state == JobState::kUploading)
    require_capacity_for_shape(part.shape, *node_.membership.get_view(), node_.config.initial_hosts.size());
  JobRecord initial = make_new_record();
  initial.records_symbol_names = options.is_checked;
  const Job job = options.job_id == 0 ? find_or_create_job(node_.etcd, name, initial)
                                      : read_job(node_.etcd, name, options.job_id);
  require_job_id(job, options.job_id);
  const std::string receipt_prefix = keys.get_receipt_prefix(part.first_state);
  const TransactionResult result =
      node_.etcd.commit_transaction({{keys.compare_exists(job)},
                                     {make_get_range(receipt_prefix, receipt_prefix + '\xff', 1),
                                      keys.make_activity_update(), make_delete(keys.upload_error)}});
  if (!result.succeeded) throw JobNotFoundError(fmt::format("job {} was deleted during the upload", name));
  require_not_abandoned(job);
  UploadSession session{.job_id = job.id,
                        .is_stored = job.record.state != JobState::kUploading,
                        .hash_key = get_hash_key(job),
                        .digest_formula = job.record.digest_formula};
  if (!options.is_checked) {
    const Job current_job = read_active_job(node_.etcd, name, job.id);
    const PartCheckResult checked = check_part_headers(node_, current_job, {{part}});
    if (!checked.conflict.empty()) throw JobConflictError(checked.conflict);
    session.is_stored = checked.is_stored[0];
  }
  if (!session.is_stored) session.receipts = collect_receipts(job, part, !result.entries[0].empty());
  return session;
}

std::vector<SegmentReceipt> UploadService::collect_receipts(const Job& job, const PartRange& part,
                                                            bool has_saved_receipts) {
  std::vector<SegmentReceipt> candidates = receipt_log_.collect_receipts(job.id, part);
  if (has_saved_receipts)
    std::ranges::move(read_saved_receipts(node_.etcd, job.name, part), std::back_inserter(candidates));
  std::vector<SegmentReceipt> receipts;
  std::vector<SegmentRef> segments;
  for (SegmentReceipt& receipt : candidates) {
    const std::optional stored = find_stored_segment(receipt, job.id, part.shape);
    if (!stored) continue;
    segments.push_back(stored->extent.segment);
    receipts.push_back(std::move(receipt));
  }
  if (!segments.empty() &&
      stores_.open_store(job, Retention::kInput)->probe_segments(segments) != Readability::kReadable)
    return {};
  return receipts;
}

SegmentReceipt UploadService::store_segment(const std::string& name, JobId job_id, const PartRange& part,
                                            std::uint64_t checksum, Bytes segment) {
  // A stale mirror is harmless here: finish_parts decides whether the segment counts.
  const auto snapshot = node_.mirror.get_snapshot();
  const Job* mirrored = snapshot->find_job(name);
  const Job job = mirrored == nullptr || mirrored->id != job_id || mirrored->record.has_ended()
                      ? read_active_job(node_.etcd, name, job_id)
                      : *mirrored;
  const ValidSegment valid =
      validate_segment(segment, part, checksum, get_hash_key(job), job.record.digest_formula);
  const SegmentSummary& summary = valid.summary;
  // A sealed job has all its rows, so only their hash is needed.
  SegmentReceipt receipt{summary.range.first_state, summary.range.get_end_state(), valid.digest, valid.hash};
  if (job.record.state != JobState::kUploading) return receipt;
  const std::uint64_t run_count = estimate_run_count(segment, part.shape);
  const std::uint64_t extra_patch_count = estimate_extra_patch_count(segment, part.shape);
  SegmentRef stored;
  try {
    stored =
        stores_.open_store(job, Retention::kInput)->put_segment(std::move(segment), Retention::kInput).get();
  } catch (const std::runtime_error&) {
    if (!node_.membership.is_connected() ||
        read_active_job(node_.etcd, name, job.id).record.state == JobState::kUploading)
      throw;
    return receipt;
  }
  receipt = issue_receipt(
      {{stored, receipt.first_state, receipt.end_state, summary.piece_count, summary.permuted_piece_count},
       summary.patch_count,
       checksum,
       valid.digest,
       valid.hash,
       valid.state_hash,
       valid.position_hash,
       run_count,
       extra_patch_count},
      job.id, part.shape);
  receipt_log_.add_receipt(job, part, receipt);
  return receipt;
}

void UploadService::finish_parts(const std::string& name, const FinishOptions& options,
                                 std::span<const FinishedPart> parts) const {
  const PartList sorted = sort_parts(parts);
  Job job = read_active_job(node_.etcd, name, options.job_id);
  const NewParts selected = select_new_parts(node_, job, sorted, options.digest);
  // Proves that the stored parts are those of this job, and gives the names that came with them.
  job = read_active_job(node_.etcd, name, job.id);
  const PartList& pending = selected.parts;
  if (!pending.empty()) validate_part_count(name, selected.stored_count + pending.size());
  if (check_symbol_names(node_, job, options.symbol_hash, pending.empty() && is_whole_input(sorted)) &&
      pending.empty())
    record_parts(job, {}, options.symbol_hash);
  for (auto first = pending.begin(); first != pending.end();) {
    const auto end = std::ranges::next(first, kPartsPerTransaction, pending.end());
    record_parts(job, PartList(std::exchange(first, end), end), options.symbol_hash);
  }
  if (options.is_legacy_client && is_whole_input(sorted))
    record_legacy_upload(node_.etcd, job, options.symbol_hash);
}

RowHashKey UploadService::get_hash_key(const Job& job) {
  std::unique_lock lock(mutex_);
  if (const auto cached = hash_keys_.find(job.id); cached != hash_keys_.end()) return cached->second;
  lock.unlock();
  const RowHashKey key = load_hash_key(node_.etcd, job);
  lock.lock();
  if (hash_keys_.size() >= kMaxCachedKeyCount) hash_keys_.erase(hash_keys_.begin());
  return hash_keys_[job.id] = key;
}

void UploadService::assemble_records(const Job& job, const PartList& parts, RecordMap& records) const {
  const auto store = stores_.open_store(job, Retention::kInput);
  std::vector<std::pair<PartRecord*, std::future<SegmentRef>>> writes;
  std::vector<SegmentRef> references;
  for (const FinishedPart* part : parts) {
    if (records.contains(part->range.first_state)) continue;
    PartRecord& record = records[part->range.first_state] = assemble_part(*part, job.id);
    std::ranges::transform(record.segments, std::back_inserter(references), &DatasetSegment::segment);
    if (record.segments.size() == 1) continue;
    const Dataset segments = std::exchange(record.segments, {});
    writes.emplace_back(&record,
                        store->put_segment(Bytes(std::as_bytes(std::span(segments))), Retention::kInput));
  }
  for (auto& [record, write] : writes) record->manifest = write.get();
  // A removal cannot wait for a segment whose receipt only the client has.
  if (std::ranges::none_of(node_.membership.get_view()->nodes,
                           [](const auto& node) { return node.second.removed; }))
    return;
  const Readability readability = store->probe_segments(references);
  if (readability == Readability::kLost)
    throw JobRefusedError(
        "segments of this upload were lost with a removed node or failed disks; repeat the upload");
  if (readability != Readability::kReadable)
    throw UnavailableError("segments of this upload are unreadable without nodes that are down; start them");
}

void UploadService::record_parts(Job job, const PartList& parts, const std::string& symbol_hash) const {
  const JobKeys keys(job.name);
  const auto deadline = Clock::now() + kContentionTimeout;
  RecordMap records;
  for (int max_pause = 2; Clock::now() < deadline;
       max_pause = std::min(2 * max_pause, kMaxContentionPauseMilliseconds)) {
    NewParts selected = select_new_parts(node_, job, parts, std::nullopt);
    job = read_active_job(node_.etcd, job.name, job.id);
    Transaction transaction{std::move(selected.is_current), {keys.make_activity_update()}};
    transaction.conditions.push_back(keys.compare_unchanged(job));
    // If it was sealed after the parts were read, the next iteration finds parts that leave no gap.
    if (job.record.state != JobState::kUploading && !selected.parts.empty()) continue;
    if (check_symbol_names(node_, job, symbol_hash, selected.parts.empty() && is_whole_input(parts)))
      add_symbol_assignment(node_.etcd, job, symbol_hash, transaction);
    if (!selected.parts.empty()) validate_part_count(job.name, selected.stored_count + selected.parts.size());
    assemble_records(job, selected.parts, records);
    for (const FinishedPart* part : selected.parts) {
      transaction.on_success.push_back(make_put(keys.get_part_key(part->range.get_end_state()),
                                                encode_record(records.at(part->range.first_state))));
      transaction.on_success.push_back(make_delete_prefix(keys.get_receipt_prefix(part->range.first_state)));
    }
    if (node_.etcd.commit_transaction(transaction).succeeded) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(absl::Uniform(absl::BitGen(), 0, max_pause)));
  }
  throw HttpError(http_status::kTooManyRequests, "other uploads keep adding parts next to these");
}

}  // namespace dfamin
