#include "job/job_mirror.h"

#include "base/clock.h"
#include "job/job_table.h"

namespace dfamin {

const Job* JobSnapshot::find_job(const std::string& name) const {
  const auto entry = jobs.find(name);
  return entry == jobs.end() ? nullptr : entry->second.get();
}

const Job* JobSnapshot::find_job_with_epoch() const {
  for (const auto& [name, job] : jobs) {
    if (job->record.has_epoch()) return job.get();
  }
  return nullptr;
}

JobMirror::JobMirror(EtcdClient& etcd)
    : prefix_mirror_(etcd, kRecordPrefix, std::bind_front(&JobMirror::apply_entries, this)) {}

std::shared_ptr<const JobSnapshot> JobMirror::get_snapshot() const {
  const std::lock_guard lock(mutex_);
  return snapshot_;
}

void JobMirror::wait_for_change(const Job& job, Clock::time_point deadline) const {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, deadline, [&] {
    const Job* mirrored = snapshot_->find_job(job.name);
    return is_interrupted_ || (mirrored == nullptr ? snapshot_->revision : mirrored->revision) > job.revision;
  });
  if (is_interrupted_) throw UnavailableError("the node is stopping");
}

void JobMirror::interrupt_waits() {
  const std::lock_guard lock(mutex_);
  is_interrupted_ = true;
  changed_.notify_all();
}

std::shared_ptr<void> JobMirror::subscribe(std::function<void()> listener) {
  const std::lock_guard lock(mutex_);
  const auto position = listeners_.insert(listeners_.end(), std::move(listener));
  return {this, [position](JobMirror* mirror) {
            const std::lock_guard erase_lock(mirror->mutex_);
            mirror->listeners_.erase(position);
          }};
}

void JobMirror::apply_entries(const PrefixMirror::Entries& entries, Revision revision) {
  std::map<Revision, std::shared_ptr<const Job>> decoded_jobs;
  const auto previous = get_snapshot();
  for (const auto& [name, job] : previous->jobs) decoded_jobs[job->revision] = job;

  JobSnapshot snapshot{revision};
  for (const auto& [key, entry] : entries) {
    auto& job = decoded_jobs[entry.mod_revision];
    if (!job) job = std::make_shared<Job>(decode_job(entry));
    snapshot.jobs[job->name] = job;
  }
  const std::lock_guard lock(mutex_);
  snapshot_ = std::make_shared<JobSnapshot>(std::move(snapshot));
  changed_.notify_all();
  for (const auto& listener : listeners_) listener();
}

}  // namespace dfamin
