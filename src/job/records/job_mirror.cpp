#include "job/records/job_mirror.h"

#include <fmt/core.h>

#include "base/clock.h"
#include "job/records/job_table.h"

namespace dfamin {

const Job* JobSnapshot::find_job(const std::string& name) const {
  const auto entry = jobs.find(name);
  return entry == jobs.end() ? nullptr : entry->second.get();
}

const Job* JobSnapshot::find_job_on_node(NodeId node_id) const {
  for (const auto& [name, job] : jobs) {
    if (std::ranges::count(job->record.plan.participants, node_id, &Participant::node) > 0) return job.get();
  }
  return nullptr;
}

std::vector<const Job*> JobSnapshot::list_jobs_with_epoch() const {
  std::vector<const Job*> running_jobs;
  for (const auto& [name, job] : jobs) {
    if (job->record.has_epoch()) running_jobs.push_back(job.get());
  }
  return running_jobs;
}

JobMirror::JobMirror(Membership& membership)
    : mirror_subscription_(membership.subscribe_to_mirror(std::bind_front(&JobMirror::decode_jobs, this))) {}

void JobMirror::wait_for_change(const Job& job, Clock::time_point deadline) const {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, deadline, [&] {
    const auto snapshot = get_snapshot();
    const Job* mirrored = snapshot->find_job(job.name);
    return is_interrupted_ || (mirrored == nullptr ? snapshot->revision : mirrored->revision) > job.revision;
  });
  if (is_interrupted_) throw UnavailableError("the node is stopping");
}

std::shared_ptr<const JobSnapshot> JobMirror::wait_for_revision(Revision revision) const {
  constexpr std::chrono::seconds kTimeout{3};
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kTimeout, [&] { return is_interrupted_ || get_snapshot()->revision >= revision; });
  auto snapshot = get_snapshot();
  if (snapshot->revision >= revision) return snapshot;
  throw UnavailableError(fmt::format("this node's copy of the job records has the revision {}, expected {}",
                                     snapshot->revision, revision));
}

void JobMirror::interrupt_waits() {
  const std::lock_guard lock(mutex_);
  is_interrupted_ = true;
  changed_.notify_all();
}

void JobMirror::decode_jobs(const MirrorSnapshot& mirror) {
  const auto previous = get_snapshot();
  auto known = previous->jobs.begin();  // Both maps are in order of the names.
  JobSnapshot snapshot{.revision = mirror.get_revision()};
  for (const auto& [key, entry] : mirror.get_entries()) {
    if (key.starts_with(kHistoryPrefix)) snapshot.history.push_back(decode_record(entry.value));
    if (key == kLatestChangeKey) snapshot.change_revision = entry.mod_revision;
    if (!key.starts_with(kRecordPrefix)) continue;
    const std::string_view name = std::string_view(key).substr(std::string_view(kRecordPrefix).size());
    while (known != previous->jobs.end() && known->first < name) ++known;
    const bool is_unchanged = known != previous->jobs.end() && known->first == name &&
                              known->second->revision == entry.mod_revision;
    snapshot.jobs.emplace_hint(snapshot.jobs.end(), name,
                               is_unchanged ? known->second : std::make_shared<Job>(decode_job(entry)));
  }
  snapshots_.publish_value(std::make_shared<const JobSnapshot>(std::move(snapshot)));
  const std::lock_guard lock(mutex_);
  changed_.notify_all();
}

}  // namespace dfamin
