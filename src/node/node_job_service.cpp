#include "node/node_job_service.h"

#include "automaton/digest.h"
#include "base/clock.h"
#include "job/records/job_status.h"
#include "job/records/job_table.h"
#include "job/records/part_table.h"
#include "job/scheduler/decisions.h"
#include "job/transfer/input_identity.h"
#include "job/transfer/result_reader.h"
#include "job/transfer/submission.h"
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

class NodeJobService : public JobService {
 public:
  NodeJobService(const NodeContext& node, StatusPoller& status_poller)
      : node_(node), status_poller_(status_poller), uploads_(node), results_(node) {}

  UploadSession begin_upload(const std::string& name, const PartRange& part) override {
    require_quorum();
    return uploads_.begin_upload(name, part);
  }

  SegmentReceipt store_segment(const std::string& name, JobId job_id, const PartRange& part,
                               std::uint64_t checksum, Bytes segment) override {
    require_quorum();
    return uploads_.store_segment(name, job_id, part, checksum, std::move(segment));
  }

  void finish_parts(const std::string& name, JobId job_id, std::span<const FinishedPart> parts) override {
    require_quorum();
    uploads_.finish_parts(name, job_id, parts);
  }

  std::vector<PartRange> list_parts(const std::string& name) override {
    require_quorum();
    const std::vector<PartRecord> records =
        split_into_members(read_part_records(node_.etcd, name, Consistency::kLinearizable));
    std::vector<PartRange> ranges(records.size());
    std::ranges::transform(records, ranges.begin(), &PartRecord::range);
    return ranges;
  }

  void record_refusal(const std::string& name, JobId job_id, const Refusal& refusal) override {
    require_quorum();
    write_refusal(node_.etcd, name, job_id, refusal);
  }

  nlohmann::json submit_job(const std::string& name, const SubmitOptions& options) override {
    require_quorum();
    return report_job(seal_job(node_, status_poller_, name, options));
  }

  nlohmann::json get_status(const std::string& name) override {
    require_quorum();
    return report_job_in_detail(read_job(node_.etcd, name));
  }

  nlohmann::json wait_for_status(const std::string& name, std::int64_t revision,
                                 std::chrono::milliseconds timeout) override {
    require_quorum();
    const auto deadline = Clock::now() + timeout;
    const auto poll_interval =
        std::max(kMinProgressPollInterval,
                 kProgressPollIntervalPerNode * std::ssize(node_.membership.get_view()->nodes));
    const auto wait_for_change = [&](const Job& job) {
      node_.mirror.wait_for_change(
          job, job.record.has_epoch() ? std::min(deadline, Clock::now() + poll_interval) : deadline);
    };
    const auto snapshot = node_.mirror.get_snapshot();
    // The progress of a running job is nearly always newer than the client's, so the wait comes first.
    if (const Job* known = snapshot->find_job(name);
        known != nullptr && known->record.has_epoch() && known->revision <= revision)
      wait_for_change(*known);
    for (;;) {
      const Job job = read_job(node_.etcd, name);
      if (std::max(job.revision, job.progress_revision) > revision || Clock::now() >= deadline)
        return report_job_in_detail(job);
      wait_for_change(job);
    }
  }

  nlohmann::json list_jobs() override {
    require_quorum();
    auto statuses = nlohmann::json::array();
    for (const Job& job : read_all_jobs(node_.etcd)) {
      nlohmann::json& status = statuses.emplace_back(report_job(job));
      status.erase("blocks_by_round");
      status.erase("workers");
    }
    return statuses;
  }

  nlohmann::json cancel_job(const std::string& name, JobId job_id) override {
    require_quorum();
    Job job = read_job(node_.etcd, name, job_id);
    while (!job.record.has_ended()) {
      JobRecord record = job.record;
      record.end_job(JobState::kCancelled);
      const JobUpdate update{.record = record,
                             .operations = {make_delete_prefix(JobKeys(name).receipt_prefix)}};
      const UpdateOutcome outcome = update_job(node_.etcd, job, update);
      if (outcome == UpdateOutcome::kApplied) spdlog::info("event=job_cancelled job={}", name);
      if (outcome == UpdateOutcome::kFenced) job = read_job(node_.etcd, name, job.id);
    }
    return report_job(job);
  }

  void delete_job(const std::string& name, JobId job_id) override {
    require_quorum();
    // Conditional even without a `job_id`, because a transaction that timed out may be applied much later.
    const std::optional<Job> job = find_job(node_.etcd, name);
    if (job && (job_id == 0 || job_id == job->id) &&
        erase_job(node_.etcd, name, {JobKeys(name).compare_exists(job->id)})) {
      spdlog::info("event=job_deleted job={} job_id={}", name, job->id);
    }
  }

  std::vector<ResultPiece> read_result(const std::string& name, JobId job_id, ResultDataset dataset,
                                       StateId first_state, StateId end_state) override {
    require_quorum();
    // A read of lost data would fail only after its timeout, and clients would repeat it.
    const auto snapshot = node_.mirror.get_snapshot();
    if (const Job* job = snapshot->find_job(name);
        job != nullptr && job->id == job_id &&
        get_audit_record(node_.membership).get_readability(*job) == Readability::kLost)
      throw JobRefusedError(fmt::format("job {}: {}", name, explain_readability(*job, Readability::kLost)));
    return results_.read_result(name, job_id, dataset, first_state, end_state);
  }

  nlohmann::json get_cluster_status() override { return describe_cluster(node_, status_poller_); }
  std::vector<MetricSample> collect_metrics() override { return collect_node_metrics(node_); }
  bool is_coordinator() const override { return node_.is_coordinator(); }

 private:
  nlohmann::json report_job(const Job& job) const {
    nlohmann::json status = describe_job(job, *node_.mirror.get_snapshot());
    const Readability readability = get_audit_record(node_.membership).get_readability(job);
    status["exceeds_cluster_memory"] = exceeds_cluster_memory(job.record, *node_.membership.get_view());
    status["data_status"] = describe_readability(readability);
    if (readability != Readability::kReadable) status["reason"] = explain_readability(job, readability);
    return status;
  }

  nlohmann::json report_job_in_detail(const Job& job) const {
    nlohmann::json status = report_job(job);
    if (job.record.state == JobState::kUploading) {
      add_upload_progress(read_upload_progress(node_.etcd, job.name), status);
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
  }

  NodeContext node_;
  StatusPoller& status_poller_;
  UploadService uploads_;
  ResultReader results_;
};

}  // namespace

std::unique_ptr<JobService> create_job_service(const NodeContext& node, StatusPoller& status_poller) {
  return std::make_unique<NodeJobService>(node, status_poller);
}

}  // namespace dfamin
