#include "job/worker/worker.h"

#include "config/node_files.h"
#include "job/scheduler/link_survey.h"

namespace dfamin {
namespace {

constexpr std::chrono::seconds kBlockedTimeout{20};

void log_scratch_file(std::string_view content_name, const std::filesystem::path& path) {
  // A rank's thread lasts for one epoch, in which it may create hundreds of files a round.
  thread_local std::set<std::string> logged_names;
  if (!logged_names.emplace(content_name).second) return;
  spdlog::info("event=scratch_file_created content={} path={}", content_name, path.string());
}

void log_refused_write(std::string_view content_name, const std::exception& error) {
  spdlog::warn("event=scratch_write_refused content={} error=\"{}\"", content_name, error.what());
}

}  // namespace

Worker::Worker(const NodeContext& node, GroupRegistry& groups)
    : node_(node),
      groups_(groups),
      oom_kill_(take_oom_kill(NodeFiles(node.config).oom_kill_marker)),
      scratch_space_(node.config.data_directory / "scratch", {log_scratch_file, log_refused_write}),
      task_("worker", std::chrono::seconds(1),
            [this] {
              follow_epoch();
              measure_steal();
            }),
      subscription_(node.mirror.subscribe([this](const JobSnapshot&) { task_.request_run(); })) {
  register_survey_handlers(node_.transport);
  serve_calls<ReportRequest>(node_.transport, kWorkerReportMethod,
                             std::bind_front(&Worker::make_report, this));
}

Worker::~Worker() { node_.transport.unregister_handler(kWorkerReportMethod); }

void Worker::follow_epoch() {
  follow_time_ = Clock::now();
  if (run_) {
    const auto snapshot = node_.mirror.get_snapshot();
    if (const Job* job = find_own_job(*snapshot); job == nullptr || job->revision != run_->get_epoch()) {
      std::unique_ptr<EpochRun> ended_run;  // Joins its ranks after the lock is released.
      const std::lock_guard lock(mutex_);
      ended_run = std::move(run_);
    }
  }

  const auto snapshot = node_.mirror.get_snapshot();
  // Also on a node that does not compute, whose transfers send fragments to those that do.
  TransferMode transfer_mode = TransferMode::kConcurrent;
  for (const Job* job : snapshot->list_jobs_with_epoch())
    transfer_mode = std::max(transfer_mode, job->record.memory.transfer_mode);
  get_process_budget().set_transfer_mode(transfer_mode);
  if (run_) return;
  const Job* job = find_own_job(*snapshot);
  if (job == nullptr) return attempt_.reset();
  if (!attempt_ || attempt_->job_id != job->id || attempt_->attempt != job->record.attempt) {
    attempt_.emplace();
    attempt_->job_id = job->id;
    attempt_->attempt = job->record.attempt;
  }
  auto run = std::make_unique<EpochRun>(node_, groups_, *job, *attempt_, scratch_space_);
  const std::lock_guard lock(mutex_);
  run_ = std::move(run);
}

void Worker::measure_steal() {
  const MachineDelays delays = read_machine_delays();
  const std::lock_guard lock(mutex_);
  steal_meter_.record_sample(delays, get_clock_seconds());
}

const Job* Worker::find_own_job(const JobSnapshot& snapshot) const {
  const Job* job = snapshot.find_job_on_node(node_.config.address.id);
  const auto is_own_process = [&](const Participant& participant) {
    return participant.node == node_.config.address.id &&
           participant.incarnation == node_.membership.get_incarnation();
  };
  return job != nullptr && std::ranges::any_of(job->record.plan.participants, is_own_process) ? job : nullptr;
}

WorkerReport Worker::make_report(const ReportRequest& request) const {
  WorkerReport report{.incarnation = node_.membership.get_incarnation(),
                      .mirror_revision = node_.mirror.get_snapshot()->revision,
                      .has_stalled_disk = node_.storage.is_disk_stalled(),
                      .is_draining = is_draining_};
  if (request.epoch == 0) {
    report.declines_work = report.has_stalled_disk || node_.storage.get_status().is_disk_full ||
                           Clock::now() < decline_deadline_.load() ||
                           Clock::now() > follow_time_.load() + kBlockedTimeout;
    report.stalled_peers = node_.transport.list_stalled_peers();
    report.oom_kill = oom_kill_;
  }
  const std::lock_guard lock(mutex_);
  if (request.epoch == 0) report.steal_share = steal_meter_.get_steal_share();
  if (run_ && run_->get_epoch() == request.epoch) run_->complete_report(request, report);
  return report;
}

}  // namespace dfamin
