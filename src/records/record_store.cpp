#include "records/record_store.h"

#include <span>
#include <system_error>

#include "records/record_offer.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxUnsavedChangeCount = 1024;

bool has_ended(const JobHeader& header) { return header.stage >= RecordStage::kEnded; }

}  // namespace

RecordStore::RecordStore(RecordLog& log, std::uint64_t incarnation)
    : log_(log), incarnation_(incarnation), content_(log.load_content()), saved_state_(content_.state) {
  has_records_ = content_.has_records();
  is_admitted_ = content_.state.is_admitted();
  mark_all_ends_unpublished();
}

PublishReply RecordStore::handle_publication(const PublishRequest& request) {
  const std::lock_guard lock(mutex_);
  RecordSet& records = content_.records;
  PublishReply reply{.status = PublishStatus::kHigherGeneration};
  if (!is_superseded(request.generation)) {
    reply.status = PublishStatus::kAccepted;
    raise_promise(request.generation);
    confirm_publication(request.published_digest);
    for (const ChangeStep& step : request.steps) {
      if (step.base_digest != records.get_digest()) continue;
      for (const RecordChange& change : step.changes)
        records.apply_change(unsaved_changes_.emplace_back(change));
      confirm_publication(request.published_digest);
    }
    if (request.comparison) reply.status = merge_comparison(*request.comparison, reply.offer);
    confirm_publication(request.published_digest);
    admit_if_current(request);
  }
  if (reply.status != PublishStatus::kAccepted) {
    ++refusal_count_;
  } else if (std::exchange(publication_count_, request.publication_count) != request.publication_count &&
             request.publication_count > 0) {
    ++completion_count_;
  }
  try {
    save_changes();
  } catch (const std::system_error& error) {
    reply.disk_error = error.what();
  }
  reply.promise = content_.state.promise;
  reply.digest = records.get_digest();
  if (!content_.state.is_admitted()) reply.unadmitted_incarnation = incarnation_;
  if (reply.digest != request.digest) {
    reply.inventory = {records.get_members(), records.get_latest_revision(), records.get_placement_digest(),
                       records.get_cluster_digest(), records.get_job_digests()};
  }
  return reply;
}

Generation RecordStore::save_promise(const Generation& generation) {
  const std::lock_guard lock(mutex_);
  raise_promise(generation);
  save_changes();
  return content_.state.promise;
}

void RecordStore::expect_import(const Generation& generation) {
  const std::lock_guard lock(mutex_);
  StoreState& state = content_.state;
  if (!state.is_admitted() && state.promise == generation) state.admitting_generation = generation;
  save_changes();
}

void RecordStore::confirm_disk() {
  const std::lock_guard lock(mutex_);
  if (content_.state.disk == DiskState::kRebooted) content_.state.disk = DiskState::kIntact;
  save_changes();
}

RecordSet RecordStore::copy_records() const {
  const std::lock_guard lock(mutex_);
  return content_.records;
}

Revision RecordStore::get_published_revision() const {
  const std::lock_guard lock(mutex_);
  return published_revision_;
}

std::vector<JobHeader> RecordStore::list_published_ends() const {
  const std::lock_guard lock(mutex_);
  std::vector<JobHeader> headers;
  for (const auto& [job_id, job] : content_.records.get_jobs()) {
    if (has_ended(job.header) && !unpublished_end_ids_.contains(job_id)) headers.push_back(job.header);
  }
  return headers;
}

std::uint64_t RecordStore::get_published_end_count() const {
  const std::lock_guard lock(mutex_);
  return published_end_count_;
}

void RecordStore::raise_promise(const Generation& generation) {
  if (generation.counter > content_.state.promise.counter) content_.state.promise = generation;
}

bool RecordStore::is_superseded(const Generation& generation) const {
  const Generation& stored = content_.records.get_members().generation;
  return generation.counter < content_.state.promise.counter ||
         (generation.counter == stored.counter && generation != stored);
}

void RecordStore::admit_if_current(const PublishRequest& request) {
  StoreState& state = content_.state;
  const bool is_import = request.generation.nonce != 0 && request.generation == state.admitting_generation;
  if ((is_import || request.admitted_incarnation == incarnation_) &&
      content_.records.get_digest() == request.digest)
    state = {.promise = state.promise, .is_complete = true};
}

void RecordStore::note_unpublished_ends() {
  for (const RecordChange& change :
       std::span(unsaved_changes_).subspan(std::exchange(noted_change_count_, unsaved_changes_.size()))) {
    const auto* job_change = std::get_if<JobChange>(&change);
    if (job_change != nullptr && has_ended(job_change->job.header))
      unpublished_end_ids_.insert(job_change->job.header.id);
    // The ends that a fork has published are about to be undone.
    if (std::holds_alternative<Demotion>(change)) mark_all_ends_unpublished();
  }
}

void RecordStore::mark_all_ends_unpublished() {
  for (const auto& [job_id, job] : content_.records.get_jobs()) {
    if (has_ended(job.header)) unpublished_end_ids_.insert(job_id);
  }
  ++published_end_count_;
}

void RecordStore::confirm_publication(std::uint64_t published_digest) {
  note_unpublished_ends();
  if (content_.records.get_digest() != published_digest) return;
  published_revision_ = content_.records.get_latest_revision();
  published_end_count_ += unpublished_end_ids_.size();
  unpublished_end_ids_.clear();
}

PublishStatus RecordStore::merge_comparison(const RecordComparison& comparison, RecordOffer& reply_offer) {
  RecordSet& records = content_.records;
  const ListRelation relation = compare_member_lists(records.get_members(), comparison.members);
  if (relation >= ListRelation::kOlder) return PublishStatus::kOtherMembers;
  if (records.has_later_revision(comparison.members, comparison.etcd_revision))
    return PublishStatus::kHigherRevision;
  records.merge_members(comparison.members, unsaved_changes_);
  const RecordOffer& offer = comparison.offer;
  merge_offer(offer, records, unsaved_changes_);
  if (offer.placement && *offer.placement != records.get_placement())
    reply_offer.placement = records.get_placement();
  if (offer.cluster_record && *offer.cluster_record != records.get_cluster_record())
    reply_offer.cluster_record = records.get_cluster_record();
  std::map<JobId, const StoredJob*> offered_jobs;
  for (const StoredJob& job : offer.jobs) offered_jobs[job.header.id] = &job;
  std::size_t size = 0;
  for (const JobId job_id : comparison.requested_job_ids) {
    const StoredJob* job = records.find_job(job_id);
    if (job == nullptr || (offered_jobs.contains(job_id) && *offered_jobs[job_id] == *job)) continue;
    size += estimate_size(reply_offer.jobs.emplace_back(*job));
    if (size >= kMaxOfferBytes) break;
  }
  return PublishStatus::kAccepted;
}

void RecordStore::save_changes() {
  const bool is_log_damaged = log_.is_damaged();
  needs_rewrite_ |= is_log_damaged;
  if (unsaved_changes_.empty() && !needs_rewrite_ && saved_state_ == content_.state) return;
  try {
    needs_rewrite_ ? log_.rewrite_content(content_) : log_.save_content(content_, unsaved_changes_);
  } catch (const std::exception&) {
    needs_rewrite_ |= unsaved_changes_.size() > kMaxUnsavedChangeCount;
    if (needs_rewrite_) discard_unsaved_changes();
    is_admitted_ = content_.state.is_admitted() && !is_log_damaged;
    throw;
  }
  discard_unsaved_changes();
  needs_rewrite_ = false;
  saved_state_ = content_.state;
  is_admitted_ = content_.state.is_admitted();
  has_records_ = content_.has_records();
}

void RecordStore::discard_unsaved_changes() {
  unsaved_changes_.clear();
  noted_change_count_ = 0;
}

}  // namespace dfamin
