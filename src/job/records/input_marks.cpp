#include "job/records/input_marks.h"

#include <fmt/core.h>

#include "api/part_ranges.h"
#include "job/records/job_table.h"
#include "job/records/paged_read.h"
#include "job/records/part_table.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxUnconfirmedCount = kMaxTransactionOperations - 8;
// Together, these keep the ended uploads within one reply of etcd.
constexpr std::size_t kMaxRecordedRunCount = 16;
constexpr std::size_t kMaxCombinedUploadCount = 4096;
constexpr char kEndOfHexDigits = 'g';

std::string get_unconfirmed_key(const JobKeys& keys, const UploadScope& scope) {
  return fmt::format("{}{:016x}", keys.unconfirmed_prefix,
                     scope.upload_id != 0 ? scope.upload_id : scope.range_hash);
}

std::string get_ended_key(const JobKeys& keys, std::uint64_t upload_id) {
  return fmt::format("{}{:016x}", keys.ended_upload_prefix, upload_id);
}

/// A confirmation writes the fence of its `path_hash`. One of the whole input writes this fence instead.
constexpr std::uint64_t kWholeInputFence = 0;

std::string get_fence_key(const JobKeys& keys, std::uint64_t path_hash) {
  return fmt::format("{}path-fence/{:016x}", keys.ended_upload_prefix, path_hash);
}

bool overlaps_scope(std::span<const PartRange> runs, const UploadScope& scope) {
  const auto run = std::ranges::upper_bound(runs, scope.first_state, {}, &PartRange::get_end_state);
  return run != runs.end() && run->first_state < scope.end_state;
}

/// The first and the end state of each run.
using StateIntervals = std::vector<std::pair<StateNumber, StateNumber>>;

std::string encode_ended_upload(std::span<const PartRange> equal_runs) {
  StateIntervals intervals;
  for (const PartRange& run : equal_runs.first(std::min(equal_runs.size(), kMaxRecordedRunCount)))
    intervals.emplace_back(run.first_state, run.get_end_state());
  return encode_record({{"equal_states", intervals}});
}

/// Removes the unconfirmed uploads whose states several later uploads have compared together.
void combine_confirmations(EtcdClient& etcd, const Job& job) {
  const JobKeys keys(job.name);
  const TransactionResult stored = etcd.commit_transaction(
      {.on_success = {make_get_range(keys.unconfirmed_prefix, keys.unconfirmed_prefix + kEndOfHexDigits,
                                     kMaxUnconfirmedCount),
                      make_get_range(keys.ended_upload_prefix, keys.ended_upload_prefix + kEndOfHexDigits,
                                     kMaxCombinedUploadCount)}});
  std::vector<std::tuple<StateNumber, StateNumber, Revision>> confirmations;
  for (const KeyValue& entry : stored.entries[1]) {
    for (const auto& [first_state, end_state] :
         decode_record(entry.value).value("equal_states", StateIntervals{}))
      confirmations.emplace_back(first_state, end_state, entry.mod_revision);
  }
  std::ranges::sort(confirmations);
  Transaction removal{{keys.compare_exists(job)}};
  for (const KeyValue& entry : stored.entries[0]) {
    UploadScope rest = decode_record(entry.value);
    for (const auto& [first_state, end_state, revision] : confirmations) {
      if (revision > entry.mod_revision && first_state <= rest.first_state)
        rest.first_state = std::max(rest.first_state, end_state);
    }
    if (rest.first_state >= rest.end_state) removal.on_success.push_back(make_delete(entry.key));
  }
  if (!removal.on_success.empty()) etcd.commit_transaction(removal);
}

/// Returns 0 for an uploading job without a finished part.
StateNumber read_state_count(EtcdClient& etcd, const Job& job) {
  if (job.record.state != JobState::kUploading) return job.record.specification.shape.state_count;
  return read_neighboring_parts(etcd, job.name, {}).first_part.value_or(PartRange{}).shape.state_count;
}

}  // namespace

void write_refusal(EtcdClient& etcd, const std::string& name, JobId job_id, const Refusal& refusal,
                   bool is_digest_ambiguous) {
  const JobKeys keys(name);
  const std::optional<Job> job = find_job(etcd, name);
  if (!job || job->id != job_id) return;
  const std::string value = encode_record({{"reason", truncate_message(refusal.reason)}});
  Transaction transaction{
      {keys.compare_exists(*job)},
      {make_put(refusal.is_different_input ? keys.refused_input : keys.upload_error, value)}};
  if (is_digest_ambiguous) transaction.on_success.push_back(make_put(keys.ambiguous_digest, value));
  etcd.commit_transaction(transaction);
}

void write_refused_submission(EtcdClient& etcd, Job& job, const std::string& reason) {
  if (reason.empty() && job.refused_submission.empty()) return;
  const JobKeys keys(job.name);
  job.refused_submission = truncate_message(reason);
  const Operation put =
      make_put(keys.refused_submission, encode_record({{"reason", job.refused_submission}}));
  job.upload_revision = etcd.commit_transaction({{keys.compare_exists(job)}, {put}}).revision;
}

bool write_unconfirmed_upload(EtcdClient& etcd, const Job& job, UploadScope scope, Revision revision) {
  const JobKeys keys(job.name);
  std::vector conditions{keys.compare_exists(job),
                         compare_create_revision(get_ended_key(keys, scope.upload_id), 0)};
  for (const std::uint64_t path_hash : {scope.path_hash, kWholeInputFence}) {
    const std::string key = get_fence_key(keys, path_hash);
    conditions.push_back(compare_no_write_after(key, key + '\0', revision));
  }
  scope.end_state = std::min(scope.end_state, read_state_count(etcd, job));
  if (scope.end_state == 0) return true;
  return etcd
      .commit_transaction({conditions, {make_put(get_unconfirmed_key(keys, scope), encode_record(scope))}})
      .succeeded;
}

void read_unconfirmed_uploads(EtcdClient& etcd, Job& job, std::optional<std::uint64_t> upload_id) {
  if (std::exchange(job.unconfirmed_uploads, {}).empty()) return;
  const JobKeys keys(job.name);
  visit_records(etcd, upload_id ? get_unconfirmed_key(keys, {*upload_id}) : keys.unconfirmed_prefix,
                [&](const nlohmann::json& fields) {
                  job.unconfirmed_uploads.push_back(fields);
                  return true;
                });
}

void confirm_uploads(EtcdClient& etcd, const Job& job, std::uint64_t upload_id, std::uint64_t path_hash,
                     std::span<const PartRange> equal_runs) {
  const JobKeys keys(job.name);
  std::vector<Operation> operations;
  const auto commit_operations = [&] {
    etcd.commit_transaction(
        {{keys.compare_exists(job), compare_create_revision(get_ended_key(keys, upload_id), 0)},
         std::exchange(operations, {})});
  };
  const auto own = std::ranges::find(job.unconfirmed_uploads, upload_id, &UploadScope::upload_id);
  const auto is_repeated = [&](const UploadScope& scope) {
    return scope.range_hash == 0 && !equal_runs.empty() && path_hash != 0 && path_hash == scope.path_hash;
  };
  bool has_partial_match = false;
  for (const UploadScope& scope : job.unconfirmed_uploads) {
    if (covers_scope(equal_runs, scope) || is_repeated(scope)) {
      operations.push_back(make_delete(get_unconfirmed_key(keys, scope)));
    } else {
      has_partial_match |= overlaps_scope(equal_runs, scope);
    }
    if (operations.size() == kMaxUnconfirmedCount) commit_operations();
  }
  if (upload_id != 0) {
    const bool is_whole_input =
        !equal_runs.empty() && equal_runs[0].row_count == equal_runs[0].shape.state_count;
    if (is_whole_input || own != job.unconfirmed_uploads.end())
      operations.push_back(make_put(get_fence_key(keys, is_whole_input ? kWholeInputFence : own->path_hash),
                                    encode_record({})));
    operations.push_back(make_put(get_ended_key(keys, upload_id), encode_ended_upload(equal_runs)));
    operations.push_back(make_delete(get_unconfirmed_key(keys, {upload_id})));
  }
  if (!operations.empty()) commit_operations();
  if (has_partial_match && upload_id != 0) combine_confirmations(etcd, job);
}

bool may_have_unconfirmed_names(EtcdClient& etcd, const Job& job) {
  if (job.unconfirmed_uploads.empty()) return false;
  const JobKeys keys(job.name);
  const TransactionResult stored =
      etcd.commit_transaction({.on_success = {make_get_prefix(keys.unconfirmed_prefix),
                                              make_get(keys.symbol_hash), make_get(keys.latest_part)}});
  const std::span<const KeyValue> symbol_hash = stored.entries[1];
  const std::span<const KeyValue> latest_part = stored.entries[2];
  return std::ranges::any_of(stored.entries[0], [&](const KeyValue& mark) {
    // A new part with the job's names rewrites their hash.
    if (!symbol_hash.empty()) return mark.create_revision > symbol_hash[0].mod_revision;
    const UploadScope scope = decode_record(mark.value);
    // AT&T text is a whole input, so a later part is not of the same one.
    return scope.has_symbol_names ||
           (scope.may_be_att_text &&
            (latest_part.empty() || mark.mod_revision > latest_part[0].mod_revision));
  });
}

}  // namespace dfamin
