#include "job/records/job_lifecycle.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "api/job_service.h"

namespace dfamin {
namespace {

/// Exists from the creation of a job to its deletion, so that concurrent creations cannot share an ID. Jobs
/// that were not created in this etcd, or by a release before 0.5.0, have none.
std::string get_id_lock_key(JobId job_id) { return fmt::format("job/id/{:016x}", job_id); }

constexpr const char* kKeepsFragmentsField = "keeps_fragments";
constexpr const char* kIsFinalField = "is_final";

/// Without parsing, so that a damaged value stops no publication.
bool has_true_field(const KeyValue& tombstone, const char* field) {
  return tombstone.value.find(fmt::format("\"{}\":true", field)) != std::string::npos;
}

/// An upload with a part or a receipt has been written in this database, so it owns its ID.
bool has_uploaded_data(EtcdClient& etcd, const JobKeys& keys) {
  const TransactionResult result = etcd.commit_transaction(
      {.on_success = {make_count_prefix(keys.part_prefix), make_count_prefix(keys.receipt_prefix)}});
  return result.key_counts.at(0) + result.key_counts.at(1) > 0;
}

/// Holds if `job_id` has no tombstone and no lock.
std::vector<Compare> compare_id_is_unused(JobId job_id) {
  return {compare_create_revision(get_tombstone_key(job_id), 0),
          compare_create_revision(get_id_lock_key(job_id), 0)};
}

/// What etcd has about one name and one ID at `revision`.
struct IdUsage {
  Revision revision = 0;
  bool has_tombstone = false;
  bool keeps_fragments = false;  ///< Of the tombstone.
  std::optional<Job> job_with_id;
  std::optional<Job> job_with_name;
};

IdUsage read_id_usage(EtcdClient& etcd, JobId job_id, const std::string& name = {}) {
  validate_job_id(job_id);
  const TransactionResult result = etcd.commit_transaction(
      {.on_success = {make_get(get_tombstone_key(job_id)), make_get_prefix(kRecordPrefix)}});
  IdUsage usage{result.revision, !result.entries[0].empty(),
                std::ranges::any_of(result.entries[0], is_keeping_fragments)};
  for (const KeyValue& entry : result.entries[1]) {
    const Job job = decode_job(entry);
    if (job.id == job_id) usage.job_with_id = job;
    if (job.name == name) usage.job_with_name = job;
  }
  return usage;
}

[[noreturn]] void reject_used_id(const Job& job) {
  throw JobConflictError(fmt::format("the ID {} belongs to job {}", job.id, job.name));
}

/// Returns nothing if the name or the ID is taken.
std::optional<Job> insert_job(EtcdClient& etcd, const std::string& name, JobId job_id, JobRecord record) {
  const JobKeys keys(name);
  record.job_id = job_id;
  const std::string value = encode_record(record);
  Transaction transaction{compare_id_is_unused(job_id),
                          {make_put(keys.record, value), make_put(get_id_lock_key(job_id), encode_record({})),
                           keys.make_activity_update(), make_change_marker()}};
  transaction.conditions.push_back(compare_create_revision(keys.record, 0));
  const TransactionResult result = etcd.commit_transaction(transaction);
  if (!result.succeeded) return std::nullopt;
  spdlog::info("event=job_created job={} job_id={}", name, job_id);
  Job job = decode_job({keys.record, value, result.revision, result.revision});
  job.read_revision = job.change_revision = job.upload_revision = result.revision;
  return job;
}

}  // namespace

std::string get_tombstone_key(JobId job_id) { return fmt::format("{}{:016x}", kTombstonePrefix, job_id); }

Operation make_tombstone(JobId job_id, const std::string& name, bool keeps_fragments, bool is_final) {
  nlohmann::json value{{"name", name}};
  if (keeps_fragments) value[kKeepsFragmentsField] = true;
  if (is_final) value[kIsFinalField] = true;
  return make_put(get_tombstone_key(job_id), encode_record(value));
}

bool is_keeping_fragments(const KeyValue& tombstone) {
  return has_true_field(tombstone, kKeepsFragmentsField);
}

bool is_final_tombstone(const KeyValue& tombstone) { return has_true_field(tombstone, kIsFinalField); }

bool may_share_id(const JobRecord& record) {
  return record.digest_formula == DigestFormula::kSeeded && record.submitted_at == 0;
}

JobId decode_tombstone_id(const std::string& key) {
  return std::stoull(key.substr(std::string_view(kTombstonePrefix).size()), nullptr, 16);
}

JobRecord make_new_record() {
  return {.hash_key = generate_row_hash_key(),
          .digest_formula = DigestFormula::kCurrent,
          .records_symbol_names = true,
          .may_have_refusals = false,
          .created_at = get_unix_time()};
}

Job find_or_create_job(EtcdClient& etcd, const std::string& name, const JobRecord& initial) {
  for (;;) {
    std::optional<Job> job = insert_job(etcd, name, generate_job_id(), initial);
    if (!job) job = find_job(etcd, name);
    if (job) return std::move(*job);
  }
}

Job create_job(EtcdClient& etcd, const std::string& name, JobId job_id, const JobRecord& initial,
               std::optional<JobId> replaced_job_id) {
  const JobKeys keys(name);
  for (;;) {
    const IdUsage usage = read_id_usage(etcd, job_id, name);
    if (usage.has_tombstone)
      throw JobNotFoundError(
          fmt::format("the job with ID {} was deleted, and an ID is used only once", job_id));
    if (usage.job_with_id && usage.job_with_id->name != name) reject_used_id(*usage.job_with_id);
    if (usage.job_with_id) return read_job(etcd, name, job_id);
    if (const std::optional<Job>& other = usage.job_with_name) {
      if (other->record.submitted_at > 0) {
        throw JobConflictError(
            fmt::format("job {} is sealed, and has the state {}; delete it to use its name again", name,
                        get_state_name(other->record.state)));
      }
      if (replaced_job_id.value_or(other->id) != other->id)
        throw JobConflictError(
            fmt::format("job {} has been created with the ID {} meanwhile", name, other->id));
      // A transaction cannot both delete and write a key, so the replacement takes two.
      std::vector<Compare> conditions = compare_id_is_unused(job_id);
      conditions.push_back(keys.compare_unchanged(*other));
      if (!erase_job(etcd, *other, std::move(conditions))) continue;
      spdlog::info("event=job_replaced job={} job_id={}", name, other->id);
    }
    if (std::optional<Job> job = insert_job(etcd, name, job_id, initial)) return std::move(*job);
  }
}

bool erase_job(EtcdClient& etcd, const Job& job, std::vector<Compare> conditions) {
  const JobKeys keys(job.name);
  const bool keeps_fragments = job.record.shares_id ||
                               (job.record.may_be_forked && job.record.submitted_at == 0) ||
                               (may_share_id(job.record) && !has_uploaded_data(etcd, keys));
  // A release before 0.5.0 took the ID from the revision, and stored no `hash_key`.
  const bool is_final = job.record.submitted_at > 0 && job.record.hash_key != RowHashKey{};
  Transaction transaction{std::move(conditions), keys.make_deletions()};
  transaction.conditions.push_back(keys.compare_exists(job));
  transaction.on_success.insert(transaction.on_success.end(),
                                {make_tombstone(job.id, job.name, keeps_fragments, is_final),
                                 make_delete(get_id_lock_key(job.id)), make_change_marker()});
  return etcd.commit_transaction(transaction).succeeded;
}

std::set<JobId> find_unrecorded_ids(EtcdClient& etcd, std::set<JobId> job_ids) {
  if (job_ids.empty()) return {};
  // Before the tombstones, so that a job that is deleted meanwhile is found among one of the two.
  for (const KeyValue& entry : etcd.get_prefix(kRecordPrefix).entries) job_ids.erase(decode_job(entry).id);
  const std::vector<JobId> candidates(job_ids.begin(), job_ids.end());
  for (std::size_t first = 0; first < candidates.size(); first += kMaxTransactionOperations) {
    Transaction read;
    for (const JobId job_id : std::span(candidates).subspan(first)) {
      if (read.on_success.size() < kMaxTransactionOperations)
        read.on_success.push_back(make_get(get_tombstone_key(job_id)));
    }
    for (const std::vector<KeyValue>& entries : etcd.commit_transaction(read).entries) {
      if (!entries.empty() && !is_keeping_fragments(entries[0]))
        job_ids.erase(decode_tombstone_id(entries[0].key));
    }
  }
  return job_ids;
}

void erase_unrecorded_id(EtcdClient& etcd, JobId job_id) {
  for (;;) {
    const IdUsage usage = read_id_usage(etcd, job_id);
    if (usage.job_with_id) reject_used_id(*usage.job_with_id);
    // Any new record may be that of an adopted job with this ID.
    const Compare has_no_new_record =
        compare_no_write_after(kRecordPrefix, kRecordPrefix + std::string("\xff"), usage.revision);
    if ((usage.has_tombstone && !usage.keeps_fragments) ||
        etcd.commit_transaction({{has_no_new_record}, {make_tombstone(job_id, {}), make_change_marker()}})
            .succeeded)
      return;
  }
}

}  // namespace dfamin
