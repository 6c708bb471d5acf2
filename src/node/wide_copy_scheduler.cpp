#include "node/wide_copy_scheduler.h"

#include "job/records/job_table.h"
#include "job/records/symbol_store.h"
#include "job/scheduler/capacity.h"
#include "net/rpc.h"
#include "node/audit_record.h"
#include "node/name_list.h"
#include "storage/protocol.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using storage::WideCopyOutcome;

constexpr MethodId kListUncopiedJobsMethod = 320;  ///< list_jobs_with_adopted_names to UncopiedJobs.

constexpr auto kTickInterval = 250ms;
/// Then a tick assigns what it has listed.
constexpr auto kMaxListingTime = 1s;
/// A larger job waits for kLargeJobDelaySeconds, within which it often ends, or is downloaded and deleted.
constexpr std::uint64_t kMaxSmallJobBytesPerNode = 1 << 20;
constexpr double kLargeJobDelaySeconds = 60;
constexpr std::uint64_t kMinTaskBytes = 4 << 20;
constexpr std::uint64_t kMaxTaskBytes = 32 << 20;
constexpr auto kTaskTimeout = 2min;
constexpr Clock::duration kMinRetryPause = 1s;
constexpr Clock::duration kMaxRetryPause = 15s;
constexpr auto kQueryTimeout = 2s;
constexpr auto kQueryInterval = 100ms;

struct UncopiedJobs {
  struct Entry {
    std::string name;
    bool is_deferred = false;
  };

  std::optional<std::uint64_t> fault_digest;  ///< The other jobs were checked after these faults.
  Revision change_revision = 0;               ///< See JobSnapshot.
  std::map<JobId, Entry> jobs;
};

bool is_accepted(const Job& job) {
  return get_stage(job) == JobStage::kSealed || get_stage(job) == JobStage::kComplete;
}

bool is_deferred(const Job& job, std::size_t node_count) {
  const JobSpecification& input = job.record.specification;
  const double stage_time = job.record.has_ended() ? job.record.finished_at : job.record.submitted_at;
  return input.input_bytes + input.shape.state_count > kMaxSmallJobBytesPerNode * node_count &&
         std::abs(get_unix_time() - stage_time) < kLargeJobDelaySeconds;
}

/// Returns ascending IDs. A job of a release before 0.4.0 can get symbol names after its seal, which changes
/// nothing in the mirror.
std::vector<JobId> list_jobs_with_adopted_names(EtcdClient& etcd, const JobSnapshot& snapshot) {
  std::map<std::string, JobId> ids_by_key;
  for (const auto& [name, job] : snapshot.jobs) {
    if (!job->record.records_symbol_names) ids_by_key.emplace(JobKeys(name).symbol_hash, job->id);
  }
  if (ids_by_key.empty()) return {};
  const auto result = etcd.commit_transaction(
      {.on_success = {make_get_range(ids_by_key.begin()->first, ids_by_key.rbegin()->first + '\0')}});
  std::vector<JobId> job_ids;
  for (const KeyValue& entry : result.entries[0]) {
    if (ids_by_key.contains(entry.key) && !decode_symbol_hash(entry).empty())
      job_ids.push_back(ids_by_key.at(entry.key));
  }
  std::ranges::sort(job_ids);
  return job_ids;
}

std::string describe_entries(const std::map<JobId, UncopiedJobs::Entry>& jobs) {
  std::vector<std::string> names;
  bool has_deferred_job = false;
  for (const auto& [job_id, entry] : jobs) {
    names.push_back("job " + entry.name);
    has_deferred_job |= entry.is_deferred;
  }
  if (names.empty()) return {};
  return fmt::format("the wide copy of {} is not complete{}", join_names(std::move(names)),
                     has_deferred_job ? fmt::format("; that of a large job starts {} s after its submission "
                                                    "or completion",
                                                    kLargeJobDelaySeconds)
                                      : "");
}

}  // namespace

void WideCopyScheduler::JobCopy::finish_item(WideCopyOutcome item_outcome, const std::string& item_obstacle) {
  pass_outcome = std::max(pass_outcome, item_outcome);
  if (item_outcome == WideCopyOutcome::kIncomplete) obstacle = item_obstacle;
  if (--pending_count > 0) return;
  outcome = std::exchange(pass_outcome, {});
  retry_pause = std::clamp(2 * retry_pause, kMinRetryPause, kMaxRetryPause);
  retry_time =
      outcome == WideCopyOutcome::kIncomplete ? Clock::now() + retry_pause : Clock::time_point::max();
}

WideCopyScheduler::WideCopyScheduler(const NodeContext& node)
    : node_(node), task_("scheduling wide copies", kTickInterval, [this] { run_tick(); }) {
  node_.transport.register_handler(kListUncopiedJobsMethod,
                                   [this](NodeId, const Bytes& request, const Responder& responder) {
                                     responder.send_reply(answer_query(request));
                                   });
}

WideCopyScheduler::~WideCopyScheduler() {
  node_.transport.unregister_handler(kListUncopiedJobsMethod);
  stop_source_.request_stop();
}

Bytes WideCopyScheduler::answer_query(ByteSpan request) {
  const auto named_job_ids = decode_message<std::vector<JobId>>(request);
  const auto snapshot = node_.mirror.get_snapshot();
  const std::size_t member_count = list_member_ids(*node_.membership.get_view()).size();
  const std::scoped_lock lock(mutex_);
  UncopiedJobs reply{fault_digest_, snapshot->change_revision};
  for (const auto& [name, job] : snapshot->jobs) {
    const auto copied = copied_versions_.find(job->id);
    const JobVersion version{get_stage(*job), std::ranges::binary_search(named_job_ids, job->id)};
    if (is_accepted(*job) && (copied == copied_versions_.end() || copied->second != version))
      reply.jobs[job->id] = {name, is_deferred(*job, member_count)};
  }
  return encode_message(reply);
}

void WideCopyScheduler::run_tick() {
  collect_replies();
  std::optional<AuditRecord> audit;
  if (node_.is_coordinator() && node_.storage.may_have_wide_copies())
    audit = find_audit_record(*node_.membership.get_mirror());
  if (const auto digest = audit ? std::make_optional(audit->fault_digest) : std::nullopt;
      digest != fault_digest_) {
    copies_.clear();
    node_.storage.set_wide_copy_obstacle({});
    const std::scoped_lock lock(mutex_);
    fault_digest_ = digest;
    copied_versions_.clear();
  }
  if (!audit) return;

  // The view is read after the audit, so it includes the faults of its digest.
  const auto view = node_.membership.get_view();
  const auto snapshot = node_.mirror.get_snapshot();
  const std::size_t member_count = list_member_ids(*view).size();
  const std::vector<JobId> named_job_ids = list_jobs_with_adopted_names(node_.etcd, *snapshot);
  const Clock::time_point start_time = Clock::now();
  const auto previous_copies = std::exchange(copies_, {});
  for (const auto& [name, job] : snapshot->jobs) {
    // A cluster that has become small only restores stripes.
    if (!is_accepted(*job) ||
        (!storage::needs_wide_copies(member_count) && !audit->degraded_jobs.contains(job->id)))
      continue;
    const auto previous = previous_copies.find(job->id);
    const JobVersion version{get_stage(*job), std::ranges::binary_search(named_job_ids, job->id)};
    const bool is_current = previous != previous_copies.end() && previous->second->version == version;
    JobCopy& copy =
        *(copies_[job->id] = is_current ? previous->second : std::make_shared<JobCopy>(JobCopy{version}));
    if (copy.pending_count == 0 && start_time >= copy.retry_time &&
        Clock::now() - start_time < kMaxListingTime && !is_deferred(*job, member_count) &&
        audit->get_readability(*job) == Readability::kReadable)
      start_pass(*job, copy, member_count);
  }
  assign_tasks(*view);
  publish_progress(*snapshot);
}

void WideCopyScheduler::collect_replies() {
  for (auto entry = tasks_.begin(); entry != tasks_.end();) {
    if (entry->second.reply.wait_for(0s) != std::future_status::ready) {
      ++entry;
      continue;
    }
    const NodeId worker = entry->first;
    Task task = std::move(tasks_.extract(entry++).mapped());
    storage::WideCopyReply reply;
    try {
      reply = decode_message<storage::WideCopyReply>(task.reply.get());
    } catch (const std::exception& error) {
      reply.obstacle = fmt::format("node {} fails to write it: {}", worker, error.what());
    }
    reply.outcomes.resize(task.items.size(), WideCopyOutcome::kIncomplete);
    for (std::size_t index = 0; index < task.items.size(); ++index) {
      const auto& [copy, item] = task.items[index];
      const WideCopyOutcome outcome =
          item.is_irreplaceable ? reply.outcomes[index] : WideCopyOutcome::kComplete;
      copy->finish_item(outcome, reply.obstacle);
      // The segments of a job that has moved on are deleted, which is no fault of the node.
      if (outcome == WideCopyOutcome::kIncomplete && copies_.contains(item.segment.job_id) &&
          copies_.at(item.segment.job_id) == copy)
        failure_times_[worker] = Clock::now();
    }
  }
}

void WideCopyScheduler::start_pass(const Job& job, JobCopy& copy, std::size_t node_count) {
  const auto store = node_.storage.open_store(job.id);
  const std::stop_callback abort_on_stop(stop_source_.get_token(), [&] { store->abort_operations(); });
  // A read of a segment that the job has freed would wait for its timeout.
  const Subscription abort_on_change = node_.mirror.subscribe([&](const JobSnapshot& snapshot) {
    const Job* const current = snapshot.find_job(job.name);
    if (current == nullptr || current->id != job.id || get_stage(*current) != copy.version.stage)
      store->abort_operations();
  });
  std::map<storage::FragmentId, bool> is_irreplaceable;
  std::uint64_t total_bytes = 0;
  copy.pending_count = 1;
  try {
    for (const SegmentSet& set : list_retained_sets(node_.etcd, job)) {
      set.list_segments(*store, [&](std::span<const SegmentRef> segments) {
        for (const SegmentRef& segment : segments) {
          if (segment != SegmentRef())
            is_irreplaceable[{job.id, segment}] |= set.role == SegmentRole::kIrreplaceable;
        }
      });
    }
    for (const auto& [segment, is_required] : is_irreplaceable) {
      copy.unassigned_items.push_back({segment, is_required});
      ++copy.pending_count;
      total_bytes += segment.segment.size;
    }
  } catch (const std::exception& error) {
    return copy.finish_item(WideCopyOutcome::kIncomplete, error.what());
  }
  copy.task_bytes = std::clamp(total_bytes / node_count, kMinTaskBytes, kMaxTaskBytes);
  copy.finish_item(WideCopyOutcome::kComplete, {});
}

void WideCopyScheduler::assign_tasks(const ClusterView& view) {
  std::vector<std::shared_ptr<JobCopy>> queue;
  for (const auto& [job_id, copy] : copies_) {
    if (!copy->unassigned_items.empty()) queue.push_back(copy);
  }
  if (queue.empty()) return;
  // The back of the queue goes first.
  std::ranges::sort(queue, std::greater(), [](const auto& copy) { return copy->unassigned_items.size(); });

  storage::WideCopyRequest request{list_member_ids(view)};
  std::ranges::copy_if(request.members, std::back_inserter(request.healthy_members),
                       [&](NodeId node_id) { return view.is_healthy(node_id); });
  // Small jobs compute on the lowest IDs. Using the same few nodes also saves connections.
  std::vector workers(request.healthy_members.rbegin(), request.healthy_members.rend());
  std::erase_if(workers, [&](NodeId node_id) { return tasks_.contains(node_id); });
  std::ranges::stable_sort(workers, {}, [&](NodeId node_id) {
    return std::pair(failure_times_[node_id], view.nodes.at(node_id).voter || view.is_coordinator(node_id));
  });
  for (auto worker = workers.begin(); worker != workers.end() && !queue.empty(); ++worker) {
    Task task;
    request.segments.clear();
    for (std::uint64_t bytes = 0; !queue.empty() && bytes < queue.back()->task_bytes &&
                                  task.items.size() < storage::kMaxWideBatchCount;) {
      std::deque<Item>& items = queue.back()->unassigned_items;
      task.items.emplace_back(queue.back(), items.front());
      request.segments.push_back(items.front().segment);
      bytes += items.front().segment.segment.size;
      items.pop_front();
      if (items.empty()) queue.pop_back();
    }
    task.reply = node_.transport.call_method(*worker, Lane::kBulk, storage::kWriteWideCopies,
                                             encode_message(request), kTaskTimeout);
    tasks_.emplace(*worker, std::move(task));
  }
}

void WideCopyScheduler::publish_progress(const JobSnapshot& snapshot) {
  std::map<JobId, JobVersion> copied_versions;
  std::string obstacle;
  for (const auto& [name, job] : snapshot.jobs) {
    if (!copies_.contains(job->id)) continue;
    const JobCopy& copy = *copies_.at(job->id);
    if (copy.outcome == WideCopyOutcome::kComplete) copied_versions.emplace(job->id, copy.version);
    if (copy.outcome == WideCopyOutcome::kIncomplete)
      obstacle = fmt::format("it cannot complete the wide copy of job {}: {}", name, copy.obstacle);
  }
  node_.storage.set_wide_copy_obstacle(std::move(obstacle));
  const std::scoped_lock lock(mutex_);
  copied_versions_ = std::move(copied_versions);
}

std::string describe_uncopied_jobs(const NodeContext& node, NodeId coordinator, std::uint64_t fault_digest) {
  std::optional<std::map<JobId, UncopiedJobs::Entry>> jobs;
  try {
    // The mirrors may still lack a seal or a completion of which the caller knows.
    const Revision min_revision = node.etcd.get_key(kLatestChangeKey).value_or(KeyValue()).mod_revision;
    const Bytes request =
        encode_message(list_jobs_with_adopted_names(node.etcd, *node.mirror.get_snapshot()));
    for (const auto deadline = Clock::now() + kQueryTimeout;; std::this_thread::sleep_for(kQueryInterval)) {
      auto reply = decode_message<UncopiedJobs>(
          node.transport
              .call_method(coordinator, Lane::kControl, kListUncopiedJobsMethod, request, kQueryTimeout)
              .get());
      if (reply.fault_digest == fault_digest && reply.change_revision >= min_revision) {
        if (jobs) std::erase_if(reply.jobs, [&](const auto& entry) { return !jobs->contains(entry.first); });
        jobs = std::move(reply.jobs);
        if (jobs->empty() ||
            std::ranges::any_of(*jobs, [](const auto& entry) { return entry.second.is_deferred; }))
          break;
      }
      if (Clock::now() >= deadline) break;
    }
  } catch (const UnavailableError& error) {
    spdlog::debug("the state of the wide copies is unknown: {}", error.what());
  }
  return jobs ? describe_entries(*jobs) : kUncheckedCopiesClause;
}

}  // namespace dfamin
