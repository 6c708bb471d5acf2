#include "node/data_auditor.h"

#include "engine/result_index.h"
#include "job/records/job_table.h"
#include "job/records/manifests.h"
#include "job/records/part_table.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kAuditInterval = 500ms;
constexpr auto kMinPollInterval = 2000ms;
constexpr auto kPollIntervalPerNode = 25ms;

struct UnreadableError : std::exception {
  explicit UnreadableError(Readability value) : readability(value) {}
  Readability readability;
};

/// Throws UnreadableError where a read would wait for its timeout.
class ProbingStore : public SegmentStore {
 public:
  explicit ProbingStore(JobStore& store) : store_(store) {}

  /// Probes the new ones among the `segment` members of `items`.
  void require_readable(const auto& items) {
    std::vector<SegmentRef> segments;
    for (const auto& item : items) {
      if (known_locators_.insert(item.segment.locator).second) segments.push_back(item.segment);
    }
    const Readability readability = store_.probe_segments(segments);
    if (readability != Readability::kReadable) throw UnreadableError(readability);
  }

  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    require_readable(ranges);
    return store_.read_ranges(ranges);
  }

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    return store_.put_segment(std::move(content), retention);
  }

  bool is_remote() const override { return true; }

 private:
  JobStore& store_;
  std::set<decltype(SegmentRef::locator)> known_locators_;
};

void probe_result(ProbingStore& store, const ResultManifest& manifest) {
  for (const Dataset* index : {&manifest.row_index, &manifest.state_map_index}) {
    // One segment at a time, so that the coordinator's link stays available to a running job.
    for (const DatasetSegment& segment : *index) {
      std::vector<SegmentRange> ranges;
      for (const VerifiedPiece& piece : read_result_index(store, {&segment, 1}))
        ranges.push_back(piece.location.range);
      store.require_readable(ranges);
    }
  }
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

DataAuditor::Stage DataAuditor::get_stage(const Job& job) {
  if (job.record.state == JobState::kUploading) return Stage::kUploading;
  if (job.record.state == JobState::kComplete) return Stage::kComplete;
  return job.record.has_ended() ? Stage::kAbandoned : Stage::kSealed;
}

void DataAuditor::run_audit() {
  const auto view = node_.membership.get_view();
  if (!view->is_coordinator(node_.config.address.id) || !node_.membership.is_connected())
    return fault_digest_.reset();
  const auto snapshot = node_.mirror.get_snapshot();
  if (snapshot->revision < view->revision) return;
  restart_after_fault(*view, *snapshot);

  AuditRecord record{.fault_digest = fault_digest_.value_or(0)};
  for (const auto& [name, job] : snapshot->jobs) {
    const auto entry = findings_.find(job->id);
    if (entry == findings_.end()) continue;
    Finding& finding = entry->second;
    if (finding.stage != get_stage(*job)) finding = audit_job(*job);
    if (finding.readability == Readability::kReadable) continue;
    record.unreadable_jobs.push_back(
        {job->id, finding.stage == Stage::kComplete ? Retention::kResult : Retention::kInput,
         finding.readability});
  }
  // Readers ignore the findings of nodes that have returned since, so such a record would look complete
  // without their jobs.
  if (node_.membership.get_view()->are_all_nodes_alive() &&
      std::ranges::count(record.unreadable_jobs, Readability::kUnreachable, &UnreadableJob::readability) != 0)
    return fault_digest_.reset();
  if (record == find_audit_record(*node_.membership.get_mirror())) return;
  node_.etcd.commit_transaction(
      {{view->coordinator->get_fence()}, {make_put(kAuditKey, encode_audit_record(record))}});
}

void DataAuditor::restart_after_fault(const ClusterView& view, const JobSnapshot& snapshot) {
  if (Clock::now() >= next_poll_time_) {
    statuses_ = poller_.fetch_statuses(view);
    next_poll_time_ =
        Clock::now() + std::max(kMinPollInterval, kPollIntervalPerNode * std::ssize(view.nodes));
  }
  const std::uint64_t digest = compute_fault_digest(view, statuses_);
  if (std::exchange(fault_digest_, digest) == digest) return;
  findings_.clear();
  for (const auto& [name, job] : snapshot.jobs) findings_.emplace(job->id, Finding());
}

DataAuditor::Finding DataAuditor::audit_job(const Job& job) {
  const Stage stage = get_stage(job);
  const auto job_store = node_.storage.open_store(job.id);
  const std::stop_callback abort_on_stop(stop_source_.get_token(), [&] { job_store->abort_operations(); });
  ProbingStore store(*job_store);
  try {
    if (stage == Stage::kUploading) {
      store.require_readable(read_part_segments(store, read_part_records(node_.etcd, job.name)));
    } else if (stage == Stage::kSealed) {
      store.require_readable(
          read_input_manifest(store, job.record.specification.initial_checkpoint).automaton.rows);
    } else if (stage == Stage::kComplete) {
      probe_result(store, read_result_manifest(store, job.record.result));
    }
    return {stage};
  } catch (const UnreadableError& error) {
    // The segments of a job that has moved on may have been deleted.
    const std::optional<Job> current = find_job(node_.etcd, job.name);
    if (!current || current->id != job.id || get_stage(*current) != stage) return {stage};
    spdlog::error("event=job_unreadable job={} reason=\"{}\"", job.name,
                  explain_readability(job, error.readability));
    return {stage, error.readability};
  }
}

}  // namespace dfamin
