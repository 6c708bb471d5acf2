#include "node/node_job_service.h"

#include "automaton/digest.h"
#include "base/clock.h"
#include "job/records/input_marks.h"
#include "job/records/job_lifecycle.h"
#include "job/records/job_status.h"
#include "job/records/part_table.h"
#include "job/records/symbol_store.h"
#include "job/scheduler/decisions.h"
#include "job/transfer/input_identity.h"
#include "job/transfer/result_reader.h"
#include "job/transfer/submission.h"
#include "job/transfer/unreadable_parts.h"
#include "job/transfer/upload_service.h"
#include "node/audit_record.h"
#include "node/cluster_report.h"
#include "node/node_metrics.h"

namespace dfamin {
namespace {

/// The mirror announces a change of the state at once, but the progress must be read from etcd. With a
/// waiting client on every node, etcd serves at most 100 such reads a second.
constexpr auto kMinProgressPollInterval = std::chrono::milliseconds(500);
constexpr auto kProgressPollIntervalPerNode = std::chrono::milliseconds(10);
/// A change of the queue position alone is reported this late.
constexpr auto kMinQueuePollInterval = std::chrono::milliseconds(1000);
constexpr auto kStartReportDelay = std::chrono::milliseconds(200);

class NodeJobService : public JobService {
 public:
  NodeJobService(const NodeContext& node, StatusPoller& status_poller, WriteBarrier& write_barrier)
      : node_(node),
        status_poller_(status_poller),
        write_barrier_(write_barrier),
        stores_(node),
        labels_(node, stores_),
        uploads_(node, status_poller, stores_, labels_),
        results_(node, stores_) {}

  nlohmann::json create_job(const std::string& name, JobId job_id,
                            std::optional<JobId> replaced_job_id) override {
    require_quorum();
    JobRecord initial = make_new_record();
    initial.requires_job_id = true;
    const Job job = dfamin::create_job(node_.etcd, name, job_id, initial, replaced_job_id);
    if (!job.record.requires_job_id) {
      throw JobConflictError(
          fmt::format("an upload began job {} with the ID {}, so it may have parts of another input; create "
                      "it with another ID",
                      name, job_id));
    }
    return report_current_job(job);
  }

  PartCheckResult check_parts(const std::string& name, JobId job_id, const PartCheck& check) override {
    require_quorum();
    reject_unreadable_job(name, job_id, Readability::kLost);
    return uploads_.check_parts(name, job_id, check);
  }

  UploadSession begin_upload(const std::string& name, const PartRange& part, JobId job_id) override {
    require_quorum();
    return uploads_.begin_upload(name, part, job_id);
  }

  SegmentReceipt store_segment(const std::string& name, JobId job_id, const PartRange& part,
                               std::uint64_t checksum, Bytes segment) override {
    require_peers();
    return uploads_.store_segment(name, job_id, part, checksum, std::move(segment));
  }

  void store_symbols(const std::string& name, JobId job_id, const JobSymbols& symbols) override {
    require_quorum();
    uploads_.store_symbols(name, job_id, symbols);
  }

  JobSymbols get_symbols(const std::string& name, JobId job_id) override {
    require_quorum();
    const Job job = read_job(node_.etcd, name, job_id);
    if (!job.symbol_hash.empty()) reject_unreadable_job(name, job.id, Readability::kUnreachable);
    const auto store = stores_.open_store(job, Retention::kResult);
    if (job.record.state == JobState::kUploading)
      require_readable_symbols(node_.etcd, *store, job, job.symbol_hash);
    return read_job_symbols(node_.etcd, *store, job);
  }

  void finish_parts(const std::string& name, const FinishOptions& options,
                    std::span<const FinishedPart> parts) override {
    require_quorum();
    uploads_.finish_parts(name, options, parts);
  }

  std::vector<PartRange> list_parts(const std::string& name, StateNumber first_state,
                                    std::size_t limit) override {
    require_quorum();
    const std::optional<Job> job = find_job(node_.etcd, name);
    if (!job) return {};
    return read_part_ranges(node_.etcd, *stores_.open_store(*job, Retention::kResult), *job, first_state,
                            limit);
  }

  void record_refusal(const std::string& name, JobId job_id, const Refusal& refusal) override {
    require_quorum();
    uploads_.save_receipts(name, job_id);  // The first refusal changes the record.
    record_reported_refusal(node_.etcd, name, job_id, refusal);
  }

  nlohmann::json submit_job(const std::string& name, const SubmitOptions& options) override {
    require_quorum();
    const Job job =
        read_job(node_.etcd, name, options.job_id != 0 ? options.job_id : options.observed_job_id);
    reject_unreadable_job(name, job.id, Readability::kLost);
    Job sealed_job = seal_job(node_, status_poller_, stores_, labels_, job, options);
    if (options.changes_priority) change_priority(sealed_job, options.priority);
    return report_current_job(std::move(sealed_job));
  }

  nlohmann::json get_status(const std::string& name) override {
    require_quorum();
    return report_job_in_detail(read_status_job(name));
  }

  nlohmann::json wait_for_status(const std::string& name, std::int64_t revision,
                                 std::chrono::milliseconds timeout) override {
    require_quorum();
    const auto deadline = Clock::now() + timeout;
    const auto poll_interval =
        std::max(kMinProgressPollInterval,
                 kProgressPollIntervalPerNode * std::ssize(node_.membership.get_view()->nodes));
    const auto wait_for_change = [&](const Job& job) {
      const auto interval =
          job.record.is_self_contained() ? std::max(poll_interval, kMinQueuePollInterval) : poll_interval;
      node_.mirror.wait_for_change(job, std::min(deadline, Clock::now() + interval));
    };
    const auto snapshot = node_.mirror.get_snapshot();
    // The progress of a running job, and a busy queue, are nearly always newer than the client's status, so
    // the wait comes first.
    if (const Job* known = snapshot->find_job(name);
        known != nullptr && (known->record.has_epoch() || known->record.is_self_contained()) &&
        known->revision <= revision)
      wait_for_change(*known);
    // A small job ends within a moment of its start, and one answer then reports both.
    const auto latest = node_.mirror.get_snapshot();
    if (const Job* started = latest->find_job(name);
        started != nullptr && started->record.has_epoch() && started->revision > revision)
      node_.mirror.wait_for_change(*started, std::min(deadline, Clock::now() + kStartReportDelay));
    for (;;) {
      const Job job = read_status_job(name);
      // The progress of an upload is costly to read.
      const bool is_due = job.get_status_revision() > revision || Clock::now() >= deadline;
      if (is_due || report_current_job(job).at("revision") > revision) return report_job_in_detail(job);
      wait_for_change(job);
    }
  }

  nlohmann::json list_jobs() override {
    require_quorum();
    auto statuses = nlohmann::json::array();
    const JobSnapshot queue = read_queue();
    std::map<std::pair<Revision, JobId>, const Job*> jobs;
    for (const auto& [name, job] : queue.jobs) jobs[job->get_creation_key()] = job.get();
    for (const auto& [creation_key, job] : jobs) {
      nlohmann::json& status = statuses.emplace_back(report_job(*job, queue));
      status.erase("blocks_by_round");
      status.erase("workers");
    }
    return statuses;
  }

  nlohmann::json cancel_job(const std::string& name, JobId job_id) override {
    require_quorum();
    Job job = read_job(node_.etcd, name, job_id);
    while (!job.record.has_ended()) {
      const JobUpdate update{.record = make_cancelled_record(job),
                             .operations = {make_delete_prefix(JobKeys(name).receipt_prefix)}};
      const UpdateOutcome outcome = update_job(node_.etcd, job, update);
      if (outcome == UpdateOutcome::kApplied) spdlog::info("event=job_cancelled job={}", name);
      if (outcome == UpdateOutcome::kFenced) job = read_job(node_.etcd, name, job.id);
    }
    return report_current_job(job);
  }

  void delete_job(const std::string& name, JobId job_id) override {
    require_quorum();
    // Conditional even without a `job_id`, because a transaction that timed out may be applied much later.
    const std::optional<Job> job = find_job(node_.etcd, name);
    if (job && (job_id == 0 || job_id == job->id) && erase_job(node_.etcd, *job)) {
      spdlog::info("event=job_deleted job={} job_id={}", name, job->id);
    }
  }

  void delete_fragments(JobId job_id) override {
    require_quorum();
    erase_unrecorded_id(node_.etcd, job_id);
    spdlog::info("event=fragments_deleted job_id={}", job_id);
  }

  std::vector<ResultPiece> read_result(const std::string& name, JobId job_id, ResultDataset dataset,
                                       StateNumber first_state, StateNumber end_state,
                                       PieceVersion version) override {
    require_peers();
    // A read of such data would fail only after its timeout, and clients would repeat it.
    reject_unreadable_job(name, job_id, Readability::kUnreachable);
    return results_.read_result(name, job_id, dataset, first_state, end_state, version);
  }

  nlohmann::json get_cluster_status() override {
    return describe_cluster(node_, status_poller_, lacks_member_quorum());
  }
  std::vector<MetricSample> collect_metrics() override {
    return collect_node_metrics(node_, lacks_member_quorum());
  }
  bool is_coordinator() const override { return node_.is_coordinator(); }

 private:
  /// Leaves a running job as it is, because a change of its record would end its epoch.
  void change_priority(Job& job, std::int32_t priority) const {
    while (job.record.is_waiting() && job.record.specification.priority != priority) {
      JobUpdate update{.record = job.record};
      update.record->specification.priority = priority;
      const UpdateOutcome outcome = update_job(node_.etcd, job, std::move(update));
      if (outcome == UpdateOutcome::kApplied)
        spdlog::info("event=priority_changed job={} priority={}", job.name, priority);
      if (outcome == UpdateOutcome::kFenced) job = read_job(node_.etcd, job.name, job.id);
    }
  }

  /// Throws if the last audit found the job's data `threshold` or worse. An upload can still replace its
  /// parts.
  void reject_unreadable_job(const std::string& name, JobId job_id, Readability threshold) const {
    const auto snapshot = node_.mirror.get_snapshot();
    const Job* job = snapshot->find_job(name);
    if (job == nullptr || job->id != job_id || job->record.state == JobState::kUploading) return;
    const AuditRecord audit = get_audit_record(node_.membership);
    const Readability readability = audit.get_readability(*job);
    if (readability < threshold) return;
    const std::string message = fmt::format("job {}: {}", name, audit.explain_readability(*job));
    if (readability == Readability::kLost) throw JobRefusedError(message);
    throw UnavailableError(message);
  }

  /// Returns the job from the mirror if that has its whole status. The publication shows whether it was
  /// stale.
  Job read_status_job(const std::string& name) const {
    const auto snapshot = node_.mirror.get_snapshot();
    const Job* mirrored = snapshot->find_job(name);
    if (mirrored == nullptr || !mirrored->record.is_self_contained()) return read_job(node_.etcd, name);
    Job job = *mirrored;
    job.change_revision = snapshot->change_revision;
    return job;
  }

  /// Returns all jobs as of now.
  JobSnapshot read_queue() const {
    JobSnapshot queue{.history = node_.mirror.get_snapshot()->history};
    for (const Job& job : read_all_jobs(node_.etcd)) queue.jobs[job.name] = std::make_shared<Job>(job);
    return queue;
  }

  nlohmann::json report_current_job(Job job) const {
    if (job.get_state() != JobState::kQueued) return report_job(job, *node_.mirror.get_snapshot());
    const auto queue = node_.mirror.wait_for_revision(job.change_revision);
    // Otherwise the status would have the revision of a change of `job` that it does not show.
    if (const Job* mirrored = queue->find_job(job.name);
        mirrored != nullptr && mirrored->revision == job.revision)
      job.change_revision = queue->change_revision;
    return report_job(job, *queue);
  }

  /// For a queued job, `snapshot` must have the changes up to `job.change_revision`.
  nlohmann::json report_job(Job job, const JobSnapshot& snapshot) const {
    const AuditRecord audit = get_audit_record(node_.membership);
    const Readability readability = audit.get_readability(job);
    record_data_status(node_.etcd, job, static_cast<int>(readability));
    nlohmann::json status = describe_job(job, snapshot);
    if (job.get_state() == JobState::kQueued)
      status["revision"] = std::max(job.get_status_revision(), job.change_revision);
    status["exceeds_cluster_memory"] = exceeds_cluster_memory(job.record, *node_.membership.get_view());
    status["data_status"] = describe_readability(readability);
    if (readability != Readability::kReadable) status["reason"] = audit.explain_readability(job);
    return status;
  }

  nlohmann::json report_job_in_detail(const Job& job) const {
    const bool is_uploading = job.record.state == JobState::kUploading;
    // It is read first, so that its time is not later than that of the status.
    const UploadProgress upload =
        is_uploading ? read_upload_progress(node_.etcd, job.name) : UploadProgress();
    nlohmann::json status = report_current_job(job);
    if (is_uploading) {
      add_upload_progress(upload, status);
    } else if (job.record.submitted_at > 0 && !job.record.specification.has_input_digest) {
      // The parts that release 0.1.0 stored are hashed when they are first compared with an input.
      const std::vector<PartRecord> parts = read_covering_parts(node_.etcd, job);
      if (std::ranges::all_of(parts, &PartRecord::is_hashed))
        status["input_digest"] = format_digest(sum_input_digest(parts));
    }
    return status;
  }

  /// Fails at once instead of after a timeout of etcd or storage, so that the client moves on to another
  /// node.
  /// A node on standby gets no publications.
  bool lacks_member_quorum() const {
    return node_.membership.get_view()->version == node_.config.program_version &&
           !write_barrier_.has_member_quorum();
  }

  void require_quorum() const {
    if (!node_.membership.is_connected()) {
      throw UnavailableError(
          "this node reaches no etcd quorum; unfinished jobs are stalled for lack of a quorum unless a "
          "majority runs elsewhere, and resume when it returns");
    }
    if (const auto view = node_.membership.get_view(); view->version != node_.config.program_version) {
      throw UnavailableError(
          fmt::format("this node is on standby: it has version {}, and the cluster has version {}",
                      node_.config.program_version, view->version));
    }
    write_barrier_.await_recent_publication();
  }

  /// A transfer would otherwise hold its client until the timeout of storage, although other nodes can serve
  /// it.
  void require_peers() const {
    require_quorum();
    if (node_.membership.is_cut_off_from_peers())
      throw UnavailableError("this node reaches etcd, but most voters fail its polls on their peer ports");
  }

  NodeContext node_;
  StatusPoller& status_poller_;
  WriteBarrier& write_barrier_;
  RequestStores stores_;
  LabelChecker labels_;
  UploadService uploads_;
  ResultReader results_;
};

}  // namespace

std::unique_ptr<JobService> create_job_service(const NodeContext& node, StatusPoller& status_poller,
                                               WriteBarrier& write_barrier) {
  return std::make_unique<NodeJobService>(node, status_poller, write_barrier);
}

}  // namespace dfamin
