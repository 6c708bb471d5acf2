#include "node/segment_collector.h"

#include "job/records/job_table.h"
#include "job/scheduler/planning.h"
#include "node/audit_record.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kCheckInterval = 500ms;
/// Of a job that has an epoch, whose garbage other than saves grows slowly.
constexpr Clock::duration kMinFullInterval = 5s;
/// Of any other job. A repetition reaches the nodes that have missed a collection.
constexpr Clock::duration kIdleJobInterval = 30s;
/// Limits the periodic collections to 500 kB/s of the coordinator's link.
constexpr auto kPausePerByte = 2us;
/// A job whose checkpoint is unreadable must not take most of the time.
constexpr int kPauseFactor = 2;

constexpr std::array kCollectedRetentions = {Retention::kSave, Retention::kScratch, Retention::kResult,
                                             Retention::kCheckpoint};

/// Returns the job as of a revision that is published. After a rebuild of etcd, the job could otherwise
/// resume from an earlier checkpoint than the one whose segments were kept.
std::optional<Job> find_published_job(EtcdClient& etcd, PublicationClient& publications,
                                      const std::string& name) {
  const Revision known_revision = publications.get_known_revision();
  std::optional<Job> job = find_job(etcd, name);
  if (!job || job->record.has_ended()) return std::nullopt;
  const PublicationResult published = publications.await_publication({{name}});
  // A damaged database that lacks the progress would delete a checkpoint.
  const bool has_lost_write = published.job_revision <= job->read_revision &&
                              published.job_revision != std::max(job->revision, job->progress_revision);
  if (published.job_id != job->id || published.restoration_revision > known_revision || has_lost_write)
    throw UnavailableError("the published record differs");
  return job;
}

}  // namespace

SegmentCollector::SegmentCollector(const NodeContext& node, PublicationClient& publications)
    : node_(node), publications_(publications), task_("collecting unused segments", kCheckInterval, [this] {
        update_job_reserve();
        collect_all_jobs();
      }) {}

SegmentCollector::~SegmentCollector() { stop_source_.request_stop(); }

void SegmentCollector::update_job_reserve() {
  const auto snapshot = node_.mirror.get_snapshot();
  const auto view = node_.membership.get_view();
  const std::pair inputs(snapshot->revision, view->get_healthy_node_ids().size());
  if (!view->is_healthy(node_.config.address.id) || std::exchange(reserve_inputs_, inputs) == inputs) return;
  const AuditRecord audit = find_audit_record(*node_.membership.get_mirror());
  std::vector<const JobRecord*> jobs;
  for (const auto& [name, job] : snapshot->jobs) {
    if (!job->record.has_ended() && audit.get_readability(*job) != Readability::kLost)
      jobs.push_back(&job->record);
  }
  node_.storage.set_job_reserve(estimate_job_reserve(jobs, *view));
}

void SegmentCollector::collect_all_jobs() {
  if (!node_.is_coordinator()) return schedules_.clear();
  const auto snapshot = node_.mirror.get_snapshot();
  std::map<JobId, Schedule> previous = std::exchange(schedules_, {});
  for (const auto& [name, job] : snapshot->jobs) {
    if (job->record.started_at != 0 && !job->record.has_ended())
      collect_if_due(*job, schedules_[job->id] = previous[job->id]);
  }
}

void SegmentCollector::collect_if_due(const Job& job, Schedule& schedule) {
  const Clock::time_point start_time = Clock::now();
  if (start_time < schedule.next_time) return;
  try {
    if (job.revision != schedule.revision || start_time >= schedule.next_full_time) {
      const std::uint64_t cost_bytes = collect_segments(job.name, kCollectedRetentions, LogListing::kWithLog);
      schedule.revision = job.revision;
      schedule.next_full_time = Clock::now() + static_cast<Clock::rep>(cost_bytes) * kPausePerByte +
                                (job.record.has_epoch() ? kMinFullInterval : kIdleJobInterval);
    } else if (job.record.has_epoch()) {
      const std::uint32_t save_number = read_job(node_.etcd, job.name).progress.latest_save_number;
      if (save_number != schedule.latest_save_number)
        collect_segments(job.name, std::array{Retention::kSave}, LogListing::kWithoutLog);
      schedule.latest_save_number = save_number;
    }
  } catch (const LostSegmentError& error) {
    spdlog::debug("job {} will compute a segment again: {}", job.name, error.what());
    // Until then, its saves must still be collected.
    schedule.revision = job.revision;
    schedule.next_full_time = Clock::now() + kMinFullInterval;
  } catch (const std::exception& error) {
    spdlog::debug("cannot collect the unused segments of job {}: {}", job.name, error.what());
  }
  schedule.next_time = Clock::now() + kPauseFactor * (Clock::now() - start_time);
}

std::uint64_t SegmentCollector::collect_segments(const std::string& job_name,
                                                 std::span<const Retention> retentions,
                                                 LogListing log_listing) const {
  const std::optional<Job> job = find_published_job(node_.etcd, publications_, job_name);
  if (!job) return 0;
  const auto store = node_.storage.open_store(job->id);
  const std::stop_callback abort_on_stop(stop_source_.get_token(), [&] { store->abort_operations(); });
  return node_.storage.retain_segments(list_named_segments(*store, *job, log_listing), retentions);
}

}  // namespace dfamin
