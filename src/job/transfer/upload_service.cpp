#include "job/transfer/upload_service.h"

#include "api/input_check.h"
#include "api/job_name.h"
#include "api/part_ranges.h"
#include "api/protocol.h"
#include "automaton/digest.h"
#include "automaton/stored_numbers.h"
#include "job/records/job_lifecycle.h"
#include "job/records/legacy_submission.h"
#include "job/records/symbol_store.h"
#include "job/scheduler/planning.h"
#include "job/transfer/input_identity.h"
#include "job/transfer/segment_validation.h"
#include "job/transfer/submission.h"
#include "job/transfer/submitted_input.h"
#include "job/transfer/unreadable_parts.h"
#include "storage/stripe.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxCachedKeyCount = 256;
constexpr std::chrono::seconds kContentionTimeout{30};

Job read_active_job(EtcdClient& etcd, const std::string& name, JobId job_id) {
  Job job = read_job(etcd, name, job_id);
  require_not_abandoned(job);
  return job;
}

/// Throws InvalidInputError unless `part` is valid and may follow `previous`, which may be null.
void validate_next_part(const PartRange* previous, const PartRange& part) {
  validate_new_part(part, previous, "new");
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
  if (part.members.empty() || (!part.range.is_shard() && part.members.size() <= kMaxMemberCount &&
                               row_count == part.range.row_count && hash == part.hash &&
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
    const PartRange& first = parts[0].range;
    const PartRange header = first.is_shard() ? first : PartRange{first.shape};
    validate_next_part(&part == parts.data() ? nullptr : &header, part.range);
    validate_members(part);
    if (part.range.row_count > 0) sorted.push_back(&part);
  }
  std::ranges::sort(sorted, {}, [](const FinishedPart* part) { return part->range.first_state; });
  for (std::size_t index = 1; index < sorted.size(); ++index)
    validate_next_part(&sorted[index - 1]->range, sorted[index]->range);
  return sorted;
}

}  // namespace

std::optional<Job> UploadService::find_mirrored_upload(const std::string& name, JobId job_id) const {
  const auto snapshot = node_.mirror.get_snapshot();
  const Job* job = snapshot->find_job(name);
  if (job == nullptr || job->record.state != JobState::kUploading) return std::nullopt;
  // A request without an ID must be refused, or must see Job::legacy_symbol_hash.
  const bool accepts_id =
      job_id == 0 ? !job->record.requires_job_id && !job->record.may_have_refusals : job_id == job->id;
  return accepts_id ? std::optional(*job) : std::nullopt;
}

auto UploadService::serve_upload(const std::string& name, JobId job_id, auto serve) const {
  const auto deadline = Clock::now() + kContentionTimeout;
  for (std::optional<Job> job = find_mirrored_upload(name, job_id);; job.reset()) {
    try {
      return serve(job);
    } catch (const JobChangedError&) {
      if (Clock::now() > deadline)
        throw HttpError(http_status::kTooManyRequests,
                        "other requests keep changing the job or adding these parts");
    }
  }
}

PartCheckResult UploadService::check_parts(const std::string& name, JobId job_id,
                                           const PartCheck& check) const {
  if (check.parts.size() > kMaxCheckedPartCount ||
      std::ranges::adjacent_find(check.parts, std::greater_equal(), &PartRange::first_state) !=
          check.parts.end())
    throw InvalidInputError(
        fmt::format("parts: expected at most {}, in ascending order", kMaxCheckedPartCount));
  const PartRange* previous = nullptr;
  for (const PartRange& part : check.parts) validate_next_part(std::exchange(previous, &part), part);
  // The publication shows whether the mirror was stale.
  if (job_id == 0 && node_.mirror.get_snapshot()->find_job(name) == nullptr) return {};
  return serve_upload(name, job_id, [&](std::optional<Job> job) {
    if (!job) job = job_id == 0 ? find_job(node_.etcd, name) : read_job(node_.etcd, name, job_id);
    if (!job) return PartCheckResult();
    require_job_id(*job, job_id);
    require_not_abandoned(*job);
    if (job_id == 0) forget_legacy_upload(node_.etcd, *job);
    return check_part_headers(context_, *job, check);
  });
}

UploadSession UploadService::begin_upload(const std::string& name, const PartRange& part, JobId job_id) {
  validate_job_name(name);
  validate_next_part(nullptr, part);
  const auto snapshot = node_.mirror.get_snapshot();
  const Job* known = snapshot->find_job(name);
  if (!part.is_shard() && (known == nullptr || known->record.state == JobState::kUploading))
    require_capacity_for_shape(part.shape, *node_.membership.get_view(), node_.config.initial_hosts.size());
  return serve_upload(name, job_id, [&](std::optional<Job> job) {
    if (!job && job_id != 0) job = read_job(node_.etcd, name, job_id);
    if (!job && known != nullptr) job = find_job(node_.etcd, name);
    if (!job) job = find_or_create_job(node_.etcd, name, make_new_record());
    require_job_id(*job, job_id);
    require_not_abandoned(*job);
    UploadSession session{.job_id = job->id,
                          .is_stored = job->record.state != JobState::kUploading,
                          .hash_key = get_hash_key(*job),
                          .digest_formula = job->record.digest_formula};
    // If the creation was the latest write of all, the job has nothing yet.
    if (!session.is_stored && job->read_revision != job->create_revision)
      session.receipts = collect_receipts(*job, part, coordinator_.run_action(*job, BeginPart{part}));
    return session;
  });
}

std::vector<SegmentReceipt> UploadService::collect_receipts(const Job& job, const PartRange& part,
                                                            UploadReply reply) const {
  std::vector<SegmentReceipt> candidates = std::move(reply.unsaved_receipts);
  if (reply.has_saved_receipts)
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
  validate_next_part(nullptr, part);
  const bool is_uploading = job.record.state == JobState::kUploading;
  StoredSegment valid =
      validate_segment(segment, part, checksum, get_hash_key(job), job.record.digest_formula, is_uploading);
  // A sealed job has all its rows, so only their hash is needed.
  SegmentReceipt receipt{valid.extent.first_state, valid.extent.end_state, valid.digest, valid.hash};
  if (!is_uploading) return receipt;
  try {
    valid.extent.segment =
        stores_.open_store(job, Retention::kInput)->put_segment(std::move(segment), Retention::kInput).get();
  } catch (const std::runtime_error&) {
    if (!node_.membership.is_connected() ||
        read_active_job(node_.etcd, name, job.id).record.state == JobState::kUploading)
      throw;
    return receipt;
  }
  receipt = issue_receipt(valid, job.id, part.shape);
  coordinator_.post_receipt(job, {part, receipt});
  return receipt;
}

void UploadService::store_symbols(const std::string& name, JobId job_id, const JobSymbols& symbols) const {
  validate_job_symbols(symbols);
  serve_upload(name, job_id, [&](const std::optional<Job>& mirrored) {
    const Job job = mirrored ? *mirrored : read_active_job(node_.etcd, name, job_id);
    if (!job.record.records_symbol_names && symbols.has_tables()) reject_tables_of_old_job(name);
    const auto store = stores_.open_store(job, Retention::kResult);
    const bool is_stored = coordinator_.run_action(job, FindParts{.symbol_hash = symbols.hash}).has_symbols;
    if (is_stored && probe_symbols(node_.etcd, *store, job, symbols.hash) == Readability::kReadable) return;
    coordinator_.run_action(
        job, AddSymbols{symbols.hash, write_symbol_segment(*store, symbols), /*is_replacement=*/is_stored});
  });
}

void UploadService::save_receipts(const std::string& name, JobId job_id) const {
  serve_upload(name, job_id, [&](const std::optional<Job>& mirrored) {
    const std::optional<Job> job = mirrored ? mirrored : find_job(node_.etcd, name);
    if (job && job->record.state == JobState::kUploading) coordinator_.run_action(*job, SaveReceipts());
  });
}

void UploadService::finish_parts(const std::string& name, const FinishOptions& options,
                                 std::span<const FinishedPart> parts) const {
  const PartList sorted = sort_parts(parts);
  JobId job_id = options.job_id;
  RecordMap records;
  serve_upload(name, job_id, [&](const std::optional<Job>& mirrored) {
    Job job = mirrored ? *mirrored : read_active_job(node_.etcd, name, job_id);
    job_id = job.id;
    // A client of 0.5.0 sends no part before a submission, which may yet be refused. The seal adopts its
    // tables.
    record_parts(job, sorted, options, /*only_compares=*/parts.empty() && job.record.requires_job_id,
                 records);
    if (options.is_legacy_client && is_whole_input(sorted))
      record_legacy_upload(node_.etcd, job, options.symbol_hash);
  });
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

void UploadService::assemble_records(const Job& job, const PartList& parts, const FinishOptions& options,
                                     RecordMap& records) const {
  const auto store = stores_.open_store(job, Retention::kInput);
  std::vector<std::pair<PartRecord*, std::future<SegmentRef>>> writes;
  std::vector<SegmentRef> references;
  std::vector<PartRecord*> new_records;
  for (const FinishedPart* part : parts) {
    if (records.contains(part->range.first_state)) continue;
    PartRecord& record = records[part->range.first_state] = assemble_part(*part, job.id);
    if (!options.symbol_hash.empty()) record.max_unchecked_label = 0;
    new_records.push_back(&record);
    std::ranges::transform(record.segments, std::back_inserter(references), &DatasetSegment::segment);
    if (record.segments.size() == 1) continue;
    ByteWriter manifest;
    write_segments(manifest, std::exchange(record.segments, {}),
                   get_id_width(record.range.shape.state_count));
    writes.emplace_back(&record, store->put_segment(manifest.take_bytes(), Retention::kInput));
  }
  write_members(*store, new_records);
  for (auto& [record, write] : writes) record->manifest = write.get();
  if (needs_upload_probe())
    require_readable_upload(store->probe_segments(references), "a segment of this upload",
                            options.is_current_client);
}

bool UploadService::needs_upload_probe() const {
  // A removal cannot wait for a segment that the job does not have yet. With several stripes, a segment can
  // also come from a minority that was cut off before it had sent the last fragments.
  const auto view = node_.membership.get_view();
  return view->nodes.size() > storage::kMaxStripeWidth ||
         std::ranges::any_of(view->nodes, [](const auto& node) { return node.second.removed; });
}

void UploadService::check_earlier_parts(const Job& job, const PartList& parts,
                                        const std::string& symbol_hash) const {
  if (is_whole_input(parts)) return;
  std::vector<PartRecord> records = read_part_records(node_.etcd, job.name);
  std::erase_if(records, [](const PartRecord& record) { return record.max_unchecked_label == 0; });
  for (PartRecord& record : records) record.member_list = {};  // Only the rows are needed.
  const std::set<StateNumber> unreadable_parts =
      find_unreadable_parts(*stores_.open_store(job, Retention::kInput), records);
  std::erase_if(
      records, [&](const PartRecord& record) { return unreadable_parts.contains(record.range.first_state); });
  labels_.require_known_labels(job, records, symbol_hash);
}

void UploadService::record_parts(Job& job, const PartList& parts, const FinishOptions& options,
                                 bool only_compares, RecordMap& records) const {
  const NewParts selected = select_new_parts(context_, job, parts, options);
  const bool is_sealed = job.record.state != JobState::kUploading;
  // Proves that the stored parts are those of this job. For an uploading job, AddParts does.
  if (is_sealed) job = read_active_job(node_.etcd, job.name, job.id);
  if (!selected.parts.empty()) validate_part_count(job.name, selected.stored_count + selected.parts.size());
  const bool adds_names = check_symbol_names(node_, job, parts, !selected.parts.empty(), options);
  if (only_compares || (is_sealed && !adds_names && selected.parts.empty())) return;
  if (adds_names && !coordinator_.run_action(job, FindParts{.symbol_hash = options.symbol_hash}).has_symbols)
    require_stored_symbols(node_.etcd, job, options.symbol_hash);
  if (!options.symbol_hash.empty() && (adds_names || !is_sealed) && needs_upload_probe())
    require_readable_symbols(node_.etcd, *stores_.open_store(job, Retention::kResult), job,
                             options.symbol_hash, options.is_current_client);
  if (adds_names && !is_sealed) check_earlier_parts(job, parts, options.symbol_hash);
  assemble_records(job, selected.parts, options, records);
  assemble_records(job, selected.replacements, options, records);
  for (const FinishedPart* part : selected.replacements)
    coordinator_.run_action(job, ReplacePart{records.at(part->range.first_state)});
  std::vector<PartRecord> new_records;
  for (const FinishedPart* part : selected.parts) {
    new_records.push_back(records.at(part->range.first_state));
    if (options.result_digest) new_records.back().result_digest = format_digest(*options.result_digest);
    new_records.back().is_of_current_client = options.is_current_client;
  }
  if (options.submission && (adds_names || !new_records.empty())) {
    const std::vector<PartRecord> all_parts = check_submitted_parts(
        node_, job, new_records, adds_names ? options.symbol_hash : job.symbol_hash, *options.submission);
    // Rows alone may wait for more capacity, which spares most submissions a second poll of all nodes.
    if (adds_names && !is_sealed)
      require_admission(node_, poller_, stores_, job, all_parts, options.symbol_hash);
  }
  auto record = new_records.begin();
  do {
    AddParts addition{.symbol_hash = options.symbol_hash,
                      .symbol_origin = {is_whole_input(parts), options.is_current_client}};
    for (; record != new_records.end() && addition.parts.size() < kMaxCheckedPartCount; ++record)
      addition.parts.push_back(std::move(*record));
    coordinator_.run_action(job, std::move(addition));
  } while (record != new_records.end());
}

}  // namespace dfamin
