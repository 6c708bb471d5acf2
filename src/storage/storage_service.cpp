#include "storage/storage_service.h"

#include <fmt/core.h>

#include "storage/live_segments.h"
#include "storage/repairer.h"
#include "storage/segment_probe.h"
#include "storage/wide_copy.h"
#include "storage/wide_copy_reader.h"
#include "storage/wide_copy_writer.h"
#include "storage/write_discarder.h"

namespace dfamin {
namespace {

/// With less free space, a batch of writes may be refused.
constexpr std::uint64_t kFullDiskThreshold = 16 << 20;

class ClusterStore : public JobStore {
 public:
  ClusterStore(storage::StorageNode& node, const storage::Repairer& repairer, storage::WideCopyReader& reader,
               std::uint64_t job_id, std::uint32_t epoch_number)
      : node_(node), repairer_(repairer), reader_(reader), job_id_(job_id) {
    session_->epoch_number = epoch_number;
    session_->check_unreadable_segment = std::bind_front(&ClusterStore::require_not_lost, this);
  }

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    return node_.writer.put_segment(
        session_, {job_id_, retention, retention == Retention::kSave ? save_number_.load() : 0},
        std::move(content));
  }

  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    if (!is_surveying_) node_.last_read_time = Clock::now();
    return reader_.read_ranges(*session_, job_id_, ranges);
  }

  Readability probe_segments(std::span<const SegmentRef> segments) override {
    const SegmentSurvey survey =
        storage::probe_segments(node_, *session_, job_id_, segments, storage::ProbeScope::kReadability);
    if (survey.has_undetermined_segment)
      throw UnavailableError(fmt::format("holders of a segment of job {} do not reply", job_id_));
    return survey.get_readability();
  }

  SegmentSurvey survey_segments(std::span<const SegmentRef> segments) override {
    is_surveying_ = true;
    return storage::probe_segments(node_, *session_, job_id_, segments, storage::ProbeScope::kRedundancy);
  }

  void set_save_number(std::uint32_t number) override { save_number_ = number; }
  bool is_remote() const override { return true; }
  void abort_operations() override { session_->abort_source.request_stop(); }
  std::uint64_t get_bytes_sent() const override { return session_->bytes_sent; }
  std::uint64_t get_bytes_received() const override { return session_->bytes_received; }

 private:
  /// A lost upload cannot be computed again, and is left to the audit.
  void require_not_lost(const SegmentRef& segment) {
    const storage::Locator locator = storage::get_locator(segment);
    SegmentSurvey survey;
    try {
      survey = storage::probe_segments(node_, *session_, job_id_, {&segment, 1},
                                       storage::ProbeScope::kReadability);
    } catch (const UnavailableError&) {
      return;
    }
    if (survey.depends_on_wide_copy) {
      throw UnavailableError(fmt::format("segment {:016x} of job {} is readable only from its wide copy",
                                         locator.segment_id, job_id_));
    }
    if (!survey.pack_problem.empty()) {
      const std::string message =
          fmt::format("segment {:016x} of job {} is {}", locator.segment_id, job_id_, survey.pack_problem);
      const bool is_recomputable =
          session_->epoch_number != 0 && !is_uploaded(segment) && !repairer_.is_job_unreadable(job_id_);
      if (survey.has_lasting_pack_problem && is_recomputable) throw LostSegmentError(message);
      throw UnavailableError(message);
    }
    if (is_uploaded(segment) || !survey.has_lost_segment) return;
    throw LostSegmentError(fmt::format("segment {:016x} of job {} is lost: fewer than {} fragments remain",
                                       locator.segment_id, job_id_, locator.data_count));
  }

  storage::StorageNode& node_;
  const storage::Repairer& repairer_;
  storage::WideCopyReader& reader_;
  const std::uint64_t job_id_;
  std::atomic<std::uint32_t> save_number_ = 0;
  /// The reads of a survey must not throttle the repair that it observes.
  std::atomic<bool> is_surveying_ = false;
  const std::shared_ptr<storage::Session> session_ = std::make_shared<storage::Session>();
};

}  // namespace

SegmentSurvey& SegmentSurvey::operator+=(const SegmentSurvey& other) {
  has_lost_segment |= other.has_lost_segment;
  has_segment_lost_elsewhere |= other.has_segment_lost_elsewhere;
  has_unreachable_segment |= other.has_unreachable_segment;
  has_undetermined_segment |= other.has_undetermined_segment;
  has_lasting_pack_problem |= other.has_lasting_pack_problem;
  depends_on_wide_copy |= other.depends_on_wide_copy;
  is_redundant &= other.is_redundant;
  is_relocated &= other.is_relocated;
  awaited_nodes.insert(other.awaited_nodes.begin(), other.awaited_nodes.end());
  restarted_nodes.insert(other.restarted_nodes.begin(), other.restarted_nodes.end());
  if (pack_problem.empty()) pack_problem = other.pack_problem;
  return *this;
}

std::uint32_t get_save_number(const SegmentRef& segment) {
  const storage::Locator locator = storage::get_locator(segment);
  return locator.retention == Retention::kSave ? locator.segment_id >> storage::kSaveNumberShift : 0;
}

bool is_uploaded(const SegmentRef& segment) {
  const storage::Locator locator = storage::get_locator(segment);
  // Releases before 0.4.0 recorded no epoch in their checkpoints either.
  return locator.epoch_number == 0 &&
         (locator.retention == Retention::kInput || locator.retention == Retention::kResult);
}

struct StorageService::State : storage::StorageNode {
  using StorageNode::StorageNode;

  storage::Repairer repairer{*this};
  storage::WriteDiscarder discarder{*this};
  storage::WideCopyReader wide_reader{*this};
  storage::WideCopyWriter wide_writer{*this};
};

StorageService::StorageService(StorageOptions options, Transport& transport,
                               PlacementRegister& placement_register)
    : state_(std::make_unique<State>(std::move(options), transport, placement_register)) {}

StorageService::~StorageService() = default;

void StorageService::set_members(std::vector<StorageMember> members) {
  state_->tracker.set_members(std::move(members));
}

void StorageService::set_former_placements(std::map<std::uint64_t, std::string> placements) {
  state_->tracker.set_former_placements(std::move(placements));
}

std::shared_ptr<JobStore> StorageService::open_store(std::uint64_t job_id, std::uint32_t epoch_number) {
  return std::make_shared<ClusterStore>(*state_, state_->repairer, state_->wide_reader, job_id, epoch_number);
}

std::uint64_t StorageService::retain_segments(NamedSegments named, std::span<const Retention> retentions) {
  std::ranges::sort(named.segments, {}, &SegmentRef::locator);
  named.segments.erase(std::unique(named.segments.begin(), named.segments.end()), named.segments.end());
  const std::shared_ptr<const storage::PlacementView> view = state_->tracker.get_view();
  std::uint64_t cost_bytes = 0;
  for (const Retention retention : retentions) {
    const storage::LiveSegmentsEncoder encoder(named, retention, *view->placement);
    for (const NodeId node : view->healthy_nodes) {
      Bytes request = encoder.encode_for_node(node);
      cost_bytes += storage::kMessageCostBytes + request.size();
      state_->transport.call_method(node, Lane::kBulk, storage::kRetainSegments, std::move(request),
                                    state_->options.operation_timeout);
    }
  }
  return cost_bytes;
}

void StorageService::delete_ended_jobs(EndedJobs ended_jobs) {
  state_->server.delete_ended_jobs(std::move(ended_jobs));
}

std::set<std::uint64_t> StorageService::list_stored_jobs() const { return state_->disk.list_jobs(); }

void StorageService::set_job_reserve(std::uint64_t bytes) { state_->disk.set_job_reserve(bytes); }

void StorageService::set_jobs_before_restart(std::set<std::uint64_t> job_ids) {
  state_->server.set_jobs_before_restart(std::move(job_ids));
}

void StorageService::set_unreadable_jobs(std::set<std::uint64_t> job_ids) {
  state_->repairer.set_unreadable_jobs(std::move(job_ids));
}

bool StorageService::may_have_wide_copies() const {
  return storage::may_have_wide_copies(*state_->tracker.get_view()->placement);
}

void StorageService::set_wide_copy_obstacle(std::string obstacle) {
  state_->repairer.set_wide_copy_obstacle(std::move(obstacle));
}

void StorageService::request_repair(NodeId node) {
  state_->transport.call_method(node, Lane::kBulk, storage::kRequestRepair, {},
                                state_->options.operation_timeout);
}

std::string StorageService::get_disk_error() const { return state_->disk_probe.get_error(); }

bool StorageService::is_disk_stalled() const { return state_->disk_probe.is_stalled(); }

StorageStatus StorageService::get_status() const {
  StorageStatus status{.used_bytes = state_->disk.get_used_bytes(),
                       .free_bytes = state_->disk.get_free_bytes(),
                       .disk_error = get_disk_error(),
                       .corrupt_fragment_count = state_->disk.get_corrupt_count()};
  status.is_disk_full = status.free_bytes < kFullDiskThreshold;
  state_->repairer.report_status(status);
  return status;
}

}  // namespace dfamin
