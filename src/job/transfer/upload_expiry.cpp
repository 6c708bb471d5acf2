#include "job/transfer/upload_expiry.h"

#include <spdlog/spdlog.h>

#include "job/records/job_lifecycle.h"

namespace dfamin {
namespace {

using std::chrono::seconds;

constexpr int kSavesPerExpiry = 64;

seconds read_idle_duration(EtcdClient& etcd, const JobKeys& keys, Revision activity_revision) {
  const std::optional<KeyValue> saved = etcd.get_key(keys.idle_time);
  if (!saved || saved->mod_revision < activity_revision) return seconds(0);
  return seconds(decode_record(saved->value).at("seconds").get<seconds::rep>());
}

}  // namespace

void UploadExpiry::expire_uploads() {
  const auto snapshot = node_.mirror.get_snapshot();
  std::erase_if(periods_, [&](const auto& entry) { return snapshot->find_job(entry.first) == nullptr; });
  for (const auto& [name, job] : snapshot->jobs) {
    if (job->record.state == JobState::kUploading) check_upload(*job);
  }
}

void UploadExpiry::check_upload(const Job& job) {
  const JobKeys keys(job.name);
  const auto expiry = node_.config.upload_expiry;
  // Most uploads end before their first check is due.
  IdlePeriod& period = periods_.try_emplace(job.name, IdlePeriod{.start_time = Clock::now()}).first->second;
  const auto get_duration = [&] { return std::chrono::floor<seconds>(Clock::now() - period.start_time); };
  const auto is_due = [&] {
    return get_duration() > period.saved_duration + expiry / kSavesPerExpiry || get_duration() >= expiry;
  };
  if (!is_due()) return;
  const std::optional<KeyValue> activity = node_.etcd.get_key(keys.activity);
  if (!activity) {
    // A job that was restored from the stored records has none.
    node_.etcd.commit_transaction({{keys.compare_unchanged(job)}, {keys.make_activity_update()}});
    return;
  }
  if (activity->mod_revision != period.activity_revision) {
    const seconds saved_duration = read_idle_duration(node_.etcd, keys, activity->mod_revision);
    period = {activity->mod_revision, Clock::now() - saved_duration, saved_duration};
    return;
  }
  const std::vector is_idle{keys.compare_unchanged(job),
                            compare_mod_revision(keys.activity, period.activity_revision)};
  period.saved_duration = get_duration();
  if (period.saved_duration < expiry) {
    node_.etcd.commit_transaction(
        {is_idle, {make_put(keys.idle_time, encode_record({{"seconds", period.saved_duration.count()}}))}});
    return;
  }
  // If etcd has lost the job's seal, this restores it, which changes the record.
  publications_.await_publication({{job.name}});
  // Another history may have accepted it.
  if (erase_job(node_.etcd, job, is_idle))
    spdlog::warn("event=upload_expired job={} job_id={}", job.name, job.id);
}

}  // namespace dfamin
