#include "node/data_auditor.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kAuditInterval = 500ms;
constexpr auto kMinPollInterval = 2000ms;
constexpr auto kPollIntervalPerNode = 25ms;
/// The pause before the next survey of the degraded jobs, as a multiple of the duration of the last.
constexpr int kRetryPauseFactor = 4;
/// A survey that waits for a silent node is long, and that node can return without changing the fault digest.
constexpr Clock::duration kMaxRetryPause = 15s;
constexpr auto kRepairRequestInterval = 15s;
/// Bounds the delay of a verdict while faults keep changing the results.
constexpr int kMaxUnconfirmedPassCount = 4;

/// An undetermined job keeps its entry of `previous`.
void add_survey(const Job& job, const JobSurvey& survey, const AuditRecord& previous, AuditRecord& record) {
  const SegmentSurvey& segments = survey.segments;
  if (segments.is_redundant) return;
  record.degraded_jobs.insert(job.id);
  record.awaited_nodes.insert(segments.awaited_nodes.begin(), segments.awaited_nodes.end());
  if (segments.get_readability() != Readability::kReadable) {
    record.unreadable_jobs.push_back(
        {job.id, survey.stage == JobStage::kComplete ? Retention::kResult : Retention::kInput,
         segments.get_readability(), segments.pack_problem, survey.stage == JobStage::kUploading});
  } else if (const auto entry = std::ranges::find(previous.unreadable_jobs, job.id, &UnreadableJob::job_id);
             segments.has_undetermined_segment && entry != previous.unreadable_jobs.end()) {
    record.unreadable_jobs.push_back(*entry);
  }
}

/// Returns the jobs that are unreadable in `record`, and are not so for the same reason in `previous`.
std::set<JobId> find_new_verdicts(const AuditRecord& record, const AuditRecord& previous) {
  std::set<JobId> job_ids;
  for (const UnreadableJob& job : record.unreadable_jobs) {
    if (std::ranges::count(previous.unreadable_jobs, job) == 0) job_ids.insert(job.job_id);
  }
  return job_ids;
}

}  // namespace

DataAuditor::DataAuditor(const NodeContext& node, StatusPoller& poller)
    : node_(node),
      poller_(poller),
      mirror_subscription_(node.membership.subscribe_to_mirror([this](const MirrorSnapshot& mirror) {
        std::set<JobId> job_ids;
        for (const UnreadableJob& job : find_audit_record(mirror).unreadable_jobs) job_ids.insert(job.job_id);
        node_.storage.set_unreadable_jobs(std::move(job_ids));
      })),
      task_("auditing stored data", kAuditInterval, [this] { run_audit(); }) {}

DataAuditor::~DataAuditor() { stop_source_.request_stop(); }

void DataAuditor::run_audit() {
  const auto view = node_.membership.get_view();
  if (!view->is_coordinator(node_.config.address.id) || !node_.membership.is_connected())
    return fault_digest_.reset();
  const auto snapshot = node_.mirror.get_snapshot();
  if (snapshot->revision < view->revision) return;
  restart_after_fault(*view, *snapshot);

  const AuditRecord previous = find_audit_record(*node_.membership.get_mirror());
  const AuditRecord record = survey_jobs(*snapshot, previous);
  const std::set<JobId> new_verdicts = find_new_verdicts(record, previous);
  // The jobs are surveyed in turn, so a pass during which a node returns or fails mixes two states of the
  // cluster, and names only some of the affected jobs.
  const bool is_confirmed = std::exchange(last_verdicts_, record.unreadable_jobs) == record.unreadable_jobs;
  if (!new_verdicts.empty() && !is_confirmed && ++unconfirmed_pass_count_ <= kMaxUnconfirmedPassCount) {
    next_retry_time_ = {};
    return;
  }
  unconfirmed_pass_count_ = 0;
  if (record == previous) return;
  for (const auto& [name, job] : snapshot->jobs) {
    if (new_verdicts.contains(job->id))
      spdlog::error("event=job_unreadable job={} reason=\"{}\"", name, record.explain_readability(*job));
  }
  node_.etcd.commit_transaction(
      {{view->coordinator->get_fence()}, {make_put(kAuditKey, encode_audit_record(record))}});
}

AuditRecord DataAuditor::survey_jobs(const JobSnapshot& snapshot, const AuditRecord& previous) {
  const Clock::time_point start_time = Clock::now();
  const bool is_retry_due = start_time >= next_retry_time_;
  AuditRecord record{.fault_digest = fault_digest_.value_or(0)};
  for (const auto& [name, job] : snapshot.jobs) {
    const auto entry = surveys_.find(job->id);
    if (entry == surveys_.end()) continue;
    JobSurvey& survey = entry->second;
    if (survey.stage < get_stage(*job) || (is_retry_due && !survey.segments.is_redundant))
      survey = survey_job(node_, *job, SurveyedData::kIrreplaceable, stop_source_.get_token());
    if (start_time >= next_repair_request_time_) request_repairs(survey.segments);
    add_survey(*job, survey, previous, record);
  }
  if (is_retry_due)
    next_retry_time_ =
        Clock::now() + std::min(kRetryPauseFactor * (Clock::now() - start_time), kMaxRetryPause);
  if (start_time >= next_repair_request_time_)
    next_repair_request_time_ = Clock::now() + kRepairRequestInterval;
  return record;
}

void DataAuditor::restart_after_fault(const ClusterView& view, const JobSnapshot& snapshot) {
  if (Clock::now() >= next_poll_time_) {
    statuses_ = poller_.fetch_statuses(view);
    next_poll_time_ =
        Clock::now() + std::max(kMinPollInterval, kPollIntervalPerNode * std::ssize(view.nodes));
  }
  const std::uint64_t digest = compute_fault_digest(view, statuses_);
  if (std::exchange(fault_digest_, digest) == digest) return;
  surveys_.clear();
  for (const auto& [name, job] : snapshot.jobs) surveys_.emplace(job->id, JobSurvey());
  next_retry_time_ = {};
  next_repair_request_time_ = Clock::now() + kRepairRequestInterval;
}

void DataAuditor::request_repairs(const SegmentSurvey& survey) const {
  if (survey.is_redundant || survey.get_readability() != Readability::kReadable) return;
  for (const NodeId node_id : survey.awaited_nodes) {
    if (statuses_.contains(node_id) && statuses_.at(node_id).storage.missing_fragment_count == 0)
      node_.storage.request_repair(node_id);
  }
}

}  // namespace dfamin
