#include "job/worker/epoch_run.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/memory_budget.h"
#include "base/scheduler_times.h"
#include "collective/collectives.h"
#include "config/node_files.h"
#include "engine/resources.h"
#include "job/records/manifests.h"
#include "job/scheduler/planning.h"
#include "job/worker/input_hashing.h"
#include "job/worker/result_storage.h"
#include "job/worker/shard_input.h"

namespace dfamin {
namespace {

/// Leases, etcd and the transport get the processor first, so that a busy node is not taken for a dead one.
void lower_thread_priority() {
  constexpr int kRankNiceIncrement = 5;
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kRankNiceIncrement);
}

/// Returns 0 for a thread that has ended.
double get_cpu_seconds(std::jthread& thread) {
  clockid_t clock = 0;
  timespec time{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock) == 0) clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / std::nano::den;
}

ErrorKind classify_error(const std::exception& error) {
  if (dynamic_cast<const LostSegmentError*>(&error) != nullptr) return ErrorKind::kLostSegment;
  if (dynamic_cast<const ScratchError*>(&error) != nullptr) return ErrorKind::kDamagedScratch;
  const bool is_transient = dynamic_cast<const UnavailableError*>(&error) != nullptr ||
                            dynamic_cast<const UnsupportedVersionError*>(&error) != nullptr ||
                            dynamic_cast<const std::bad_alloc*>(&error) != nullptr ||
                            dynamic_cast<const std::system_error*>(&error) != nullptr;
  return is_transient ? ErrorKind::kTransient : ErrorKind::kInternal;
}

EpochError make_shortage_error(const MemoryShortage& shortage, const ScratchSpace& scratch_space) {
  const std::string message = describe_shortage(shortage);
  // A refusal by the disk or by the kernel says nothing about whether the job fits the cluster.
  if (scratch_space.has_refused_write())
    return {message + "; its scratch disk is full or has failed", ErrorKind::kRefusedScratch};
  if (shortage.limit_bytes == 0) return {message, ErrorKind::kTransient};
  return {message, shortage.had_transfers ? ErrorKind::kMemoryContention : ErrorKind::kMemoryShortage};
}

}  // namespace

class EpochRun::RankSink : public ProgressSink {
 public:
  /// `committer` is null except on rank 0.
  RankSink(EpochRun& run, Rank local_index, Committer* committer)
      : run_(run), local_index_(local_index), committer_(committer) {}

  const RankPosition& get_position() const { return position_; }

  void report_step(const Step& step) {
    position_.step_name = step.name;
    if (committer_ == nullptr) return;
    committer_->report_step(step);
    run_.pause_point_.pause_if_reached(position_.progress, step.name, false);
  }

  void report_progress(const Progress& progress) override {
    const Progress previous = std::exchange(position_.progress, progress);
    if (previous.phase != progress.phase || previous.round != progress.round) position_.step_name.clear();
    if (previous.phase != progress.phase && local_index_ == 0) {
      run_.attempt_.usage_meter.begin_phase(progress.phase, run_.get_bytes_sent());
    }
    if (committer_ == nullptr) return;
    committer_->report_progress(progress);
    run_.pause_point_.pause_if_reached(progress, position_.step_name, false);
  }
  bool poll_checkpoint_timer() override {
    return committer_ != nullptr && (committer_->poll_checkpoint_timer() || run_.pause_point_.awaits_save());
  }
  // The ranks of a node agree, because each write ends with an exchange.
  void begin_save() override {
    run_.store_->set_save_number(run_.job_.record.plan.latest_save_number + ++save_count_);
  }
  void commit_checkpoint(const Checkpoint& checkpoint) override {
    if (committer_ == nullptr) return;
    committer_->commit_checkpoint(checkpoint);
    ++run_.commit_count_;
    run_.pause_point_.pause_if_reached(checkpoint.progress, position_.step_name, true);
  }

 private:
  EpochRun& run_;
  Rank local_index_;
  Committer* committer_;
  RankPosition position_;
  std::uint32_t save_count_ = 0;
};

EpochRun::EpochRun(const NodeContext& node, GroupRegistry& groups, Job job, AttemptState& attempt,
                   ScratchSpace& scratch_space)
    : node_(node),
      job_(std::move(job)),
      attempt_(attempt),
      oom_kill_marker_(NodeFiles(node.config).oom_kill_marker, {job_.id, job_.revision}),
      scratch_space_(scratch_space),
      placement_(job_.record.specification.shape, job_.record.plan.get_shard_ranks(),
                 job_.record.plan.shard_shares),
      store_(node.storage.open_store(job_.id, job_.record.epoch_number)),
      health_probe_(node.transport, job_.record.plan.get_node_ids(),
                    node.membership.get_view()->get_healthy_node_ids()),
      pause_point_(job_.name, [this] { return is_aborted(); }) {
  attempt_.usage_meter.begin_epoch();
  get_process_budget().clear_shortage();
  scratch_space_.begin_epoch(node_.config.disk_reserve_bytes +
                             estimate_new_fragment_bytes(job_.record, *node.membership.get_view()));
  catch_errors([&] { start_ranks(groups); });
}

EpochRun::~EpochRun() {
  abort_ranks({"the epoch has ended"});
  rank_threads_.clear();
  attempt_.usage_meter.begin_phase(Phase::kLoad, get_bytes_sent());
}

void EpochRun::complete_report(const ReportRequest& request, WorkerReport& report) {
  GroupProgress progress = group_ ? group_->get_progress() : GroupProgress{};
  report.has_joined = true;
  report.is_paused = pause_point_.is_paused();
  report.usage = attempt_.usage_meter.get_usage(get_bytes_sent());
  report.counters = health_probe_.get_counters();
  for (std::jthread& thread : rank_threads_) report.counters.rank_cpu_seconds += get_cpu_seconds(thread);
  report.counters.storage_bytes = store_->get_bytes_sent() + store_->get_bytes_received();
  report.counters.waiting_seconds = std::chrono::duration<double>(progress.total_wait_time).count();
  report.commit_count = commit_count_;
  report.round_trip_seconds = health_probe_.get_round_trip_seconds();
  report.operation_count = progress.operation_count;
  report.wait_seconds = std::chrono::duration<double>(progress.current_wait_time).count();
  report.bytes_per_second = progress.network.bytes_per_second;
  report.awaited_nodes = std::move(progress.awaited_nodes);
  report.unsent_nodes = std::move(progress.unsent_nodes);

  const std::lock_guard lock(mutex_);
  for (const pid_t thread_id : rank_thread_ids_)
    report.counters.rank_runnable_seconds +=
        std::chrono::duration<double>(read_runnable_time(thread_id)).count();
  report.error = error_.message.empty() && committer_ ? committer_->get_error() : error_;
  // A shortage on any thread is the cause of whatever error followed it.
  if (const std::optional<MemoryShortage> shortage = get_process_budget().get_shortage())
    report.error = make_shortage_error(*shortage, scratch_space_);
  if (!committer_) return;
  committer_->report_usage(request.usage, progress.operation_count);
  report.age = committer_->get_age(node_.mirror.get_snapshot()->history);
  report.age.seconds = report.is_paused ? 0 : report.age.seconds - pause_point_.get_paused_seconds();
}

std::uint64_t EpochRun::get_bytes_sent() const {
  return store_->get_bytes_sent() + (group_ ? group_->get_progress().bytes_sent : 0);
}

void EpochRun::start_ranks(GroupRegistry& groups) {
  std::vector<GroupMember> members;
  members.reserve(job_.record.plan.participants.size());
  for (const Participant& participant : job_.record.plan.participants) {
    members.push_back({participant.node, participant.rank_count});
  }
  group_ = groups.create_group(job_.revision, members);
  const Rank rank_count = group_->get_local_rank_count();
  spdlog::info("event=epoch_joined job={} epoch={} local_rank_count={} has_equal_shares={}", job_.name,
               job_.revision, rank_count, job_.record.plan.shard_shares.empty());
  if (const std::filesystem::path& directory = node_.config.trace_directory; !directory.empty()) {
    trace_.emplace(
        directory / fmt::format("{}.{}.{}.trace.csv", job_.name, job_.revision, node_.config.address.id),
        *group_);
  }
  if (attempt_.has_damaged_scratch.exchange(false)) attempt_.engines.clear();
  const std::uint32_t reduction_count = job_.record.memory.reduction_count;
  if (std::exchange(attempt_.reduction_count, reduction_count) != reduction_count) attempt_.engines.clear();
  attempt_.engines.resize(rank_count);
  for (Rank index = 0; index < rank_count; ++index) {
    // The grouping may change the ID width.
    if (!attempt_.engines[index] && !job_.record.specification.needs_grouping())
      attempt_.engines[index] =
          get_engine_operations(job_.record.specification.shape, job_.record.specification.id_width)
              .create_engine();
    rank_threads_.emplace_back([this, index] { catch_errors([&] { run_rank(index); }); });
  }
}

void EpochRun::run_rank(Rank local_index) {
  Communicator& communicator = group_->get_communicator(local_index);
  const bool is_root = communicator.get_rank() == 0;
  std::optional<Checkpoint> checkpoint = is_root ? start_committer() : Checkpoint{};
  if (!checkpoint) return;
  lower_thread_priority();  // After the committer's thread has started, which would inherit it.
  {
    const std::lock_guard lock(mutex_);
    rank_thread_ids_.push_back(gettid());
  }

  RankSink sink(*this, local_index, is_root ? committer_.get() : nullptr);
  std::optional<TracingCommunicator> tracer;
  if (trace_) tracer.emplace(communicator, *trace_, sink.get_position());
  RankEnvironment environment{tracer ? *tracer : communicator, *store_, placement_,
                              get_cluster_profile(communicator, job_.record.digest_formula)};
  environment.memory = {
      get_memory_budget(job_.record, node_.config.memory_limit_bytes) / group_->get_local_rank_count(),
      &scratch_space_};
  environment.report_step = std::bind_front(&RankSink::report_step, &sink);
  environment.report_theft = [&](Rank victim, std::size_t task_count) {
    spdlog::info("event=tasks_stolen job={} phase={} victim_rank={} task_count={}", job_.name,
                 get_phase_name(sink.get_position().progress.phase), victim, task_count);
  };
  RefineOptions options{.seed = job_.record.rejection_count + 1,
                        .jump_mode = job_.record.specification.jump_mode};
  if (job_.record.plan.batch_bytes != 0) limit_batch_memory(job_.record.plan.batch_bytes, options);
  try {
    const JobThreadScope memory_scope;
    if (job_.record.specification.needs_grouping()) {
      return group_job_input(environment, job_.record, *checkpoint, *node_.membership.get_view(),
                             is_root ? committer_.get() : nullptr);
    }
    std::vector<VerifiedDataset> tables;
    if (job_.record.specification.has_shards())
      tables = verify_job_input(environment, job_.record, checkpoint->table_digests);
    hash_input_parts(node_, job_, *store_, communicator);
    const Checkpoint result =
        attempt_.engines[local_index]->run_epoch(environment, std::move(*checkpoint), options, sink);
    const SegmentRef manifest = store_result(environment, node_.etcd, job_, result, tables);
    Buffer<WorkerUsage> usages;
    if (local_index == 0) usages.push_back(attempt_.usage_meter.get_usage(get_bytes_sent()));
    usages = gather_records<WorkerUsage>(communicator, usages);
    if (is_root) committer_->complete_job(result, manifest, summarize_usage(usages));
  } catch (const VerificationError& error) {
    if (is_root) committer_->reject_result(error);
  } catch (const std::bad_alloc&) {
    attempt_.engines[local_index].reset();  // It may be half built.
    throw;
  } catch (const ScratchError&) {
    attempt_.has_damaged_scratch = true;
    throw;
  }
}

std::optional<Checkpoint> EpochRun::start_committer() {
  // The mirror has no progress. No earlier epoch can change it any more.
  const std::optional<Job> job = job_.record.plan.has_progress ? find_job(node_.etcd, job_.name) : job_;
  if (!job || job->revision != job_.revision) throw AbortedError("the epoch has ended");
  {
    const std::lock_guard lock(mutex_);
    committer_ = std::make_unique<Committer>(node_.etcd, *store_, *job, [this] {
      return node_.mirror.get_snapshot()->list_jobs_with_epoch().size();
    });
  }
  const SegmentRef checkpoint = job->progress.get_resume_checkpoint().segment;
  if (checkpoint.size == 0) {
    const JobSpecification& input = job->record.specification;
    const auto read_rows = [&] {
      return read_input_manifest(*store_, input.initial_checkpoint).automaton.rows;
    };
    return Checkpoint{
        .input = {input.shape,
                  is_uploaded(input.initial_checkpoint) ? read_rows() : read_computed_data(read_rows)},
        .input_checksum = input.input_checksum};
  }
  try {
    Checkpoint resumed = read_computed_data([&] {
      const Bytes encoded = read_slices(*store_, checkpoint);
      committer_->set_resumed_checkpoint(encoded);
      return decode_checkpoint(encoded);
    });
    // A coordinator of an earlier release drops `id_width` from the record.
    if (resumed.id_width != job->record.specification.id_width)
      throw UnsupportedVersionError("checkpoint has another ID width than the job");
    return resumed;
  } catch (const NewerVersionError&) {
    throw;
  } catch (const UnsupportedVersionError& error) {
    committer_->discard_checkpoint(error);
    return std::nullopt;
  }
}

void EpochRun::catch_errors(const std::function<void()>& function) {
  try {
    function();
  } catch (const AbortedError& error) {
    abort_ranks({error.what(), ErrorKind::kTransient});
  } catch (const std::exception& error) {
    spdlog::error("event=rank_failed job={} epoch={} error=\"{}\"", job_.name, job_.revision, error.what());
    abort_ranks({error.what(), classify_error(error)});
  }
}

bool EpochRun::is_aborted() {
  const std::lock_guard lock(mutex_);
  return !error_.message.empty();
}

void EpochRun::abort_ranks(EpochError error) {
  const std::lock_guard lock(mutex_);
  if (!error_.message.empty()) return;
  error_ = std::move(error);
  if (group_) group_->abort(error_.message);
  store_->abort_operations();
}

}  // namespace dfamin
