#include "job/transfer/request_stores.h"

#include "api/request_stop_token.h"

namespace dfamin {

RequestStores::RequestStores(const NodeContext& node)
    : node_(node), task_("aborting obsolete requests", std::chrono::milliseconds(200), [this] {
        abort_obsolete_stores();
      }) {}

std::shared_ptr<JobStore> RequestStores::open_store(const Job& job, Retention data) {
  std::shared_ptr<JobStore> store = node_.storage.open_store(job.id);
  const std::lock_guard lock(mutex_);
  entries_.push_back({job.name, job.id, job.revision, data, store, request_stop_token});
  return store;
}

void RequestStores::abort_obsolete_stores() {
  const std::lock_guard lock(mutex_);
  const bool has_quorum = node_.membership.is_connected();
  const auto snapshot = node_.mirror.get_snapshot();
  const auto is_obsolete = [&](const Entry& entry) {
    if (entry.stop_token.stop_requested()) return true;
    const Job* job = snapshot->find_job(entry.job_name);
    if (job == nullptr || job->id != entry.job_id) return snapshot->revision >= entry.job_revision;
    return entry.data == Retention::kInput && job->record.has_ended();
  };
  for (const Entry& entry : entries_) {
    if (const auto store = entry.store.lock(); store && (!has_quorum || is_obsolete(entry)))
      store->abort_operations();
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.store.expired(); });
}

}  // namespace dfamin
