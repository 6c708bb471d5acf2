#include "node/job_survey.h"

#include <spdlog/spdlog.h>

#include "base/format_version.h"
#include "job/records/job_table.h"

namespace dfamin {
namespace {

struct UnreadableError : std::exception {};

/// Surveys each segment that is read, and throws UnreadableError where a read would wait for its timeout.
class SurveyingStore : public SegmentStore {
 public:
  explicit SurveyingStore(JobStore& store) : store_(store) {}

  /// Returns the survey of those segments of `set` that no earlier set has. `is_listed` says whether it
  /// could find them all.
  SegmentSurvey survey_set(const SegmentSet& set, bool& is_listed) {
    is_listed = false;
    try {
      set.list_segments(*this, std::bind_front(&SurveyingStore::add_segments, this));
      is_listed = true;
    } catch (const UnreadableError&) {
      // The survey has the reason.
    } catch (const AbortedError&) {
      throw;
    } catch (const std::exception& error) {
      spdlog::debug("cannot list the segments of a job: {}", error.what());
      // The job will discard a checkpoint of another version.
      is_listed = dynamic_cast<const UnsupportedVersionError*>(&error) != nullptr &&
                  set.role != SegmentRole::kIrreplaceable;
      if (!is_listed) survey_ += {.has_undetermined_segment = true, .is_redundant = false};
    }
    return std::exchange(survey_, {});
  }

  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    std::vector<SegmentRef> segments(ranges.size());
    std::ranges::transform(ranges, segments.begin(), &SegmentRange::segment);
    add_segments(segments);
    if (!std::ranges::all_of(segments,
                             [&](const SegmentRef& segment) { return is_readable_.at(segment.locator); }))
      throw UnreadableError();
    return store_.read_ranges(ranges);
  }

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    return store_.put_segment(std::move(content), retention);
  }

  bool is_remote() const override { return true; }

 private:
  void add_segments(std::span<const SegmentRef> candidates) {
    std::vector<SegmentRef> segments;
    std::ranges::copy_if(candidates, std::back_inserter(segments), [&](const SegmentRef& segment) {
      return is_readable_.try_emplace(segment.locator, true).second && segment != SegmentRef();
    });
    if (segments.empty()) return;
    const SegmentSurvey added = store_.survey_segments(segments);
    survey_ += added;
    if (added.get_readability() == Readability::kReadable && !added.has_undetermined_segment) return;
    for (const SegmentRef& segment : segments) is_readable_[segment.locator] = false;
  }

  JobStore& store_;
  SegmentSurvey survey_;
  /// Of each surveyed segment: whether all of its batch were readable.
  std::map<decltype(SegmentRef::locator), bool> is_readable_;
};

/// A checkpoint is deleted soon after the next commit, so it is looked up as late as possible.
SegmentSurvey survey_computed_sets(EtcdClient& etcd, SurveyingStore& store, const Job& job) {
  const auto read_current_job = [&] {
    const std::optional<Job> current = find_job(etcd, job.name);
    return current && current->id == job.id ? *current : Job{};
  };
  const Job surveyed = read_current_job();
  SegmentSurvey survey;
  for (const SegmentSet& set : list_computed_sets(surveyed)) {
    bool is_listed = false;
    survey += store.survey_set(set, is_listed);
    if (!is_listed &&
        std::ranges::count(list_computed_sets(read_current_job()), set.root, &SegmentSet::root) == 0)
      survey.is_relocated = false;
  }
  return survey;
}

}  // namespace

JobSurvey survey_job(const NodeContext& node, const Job& job, SurveyedData data,
                     const std::stop_token& stop_token) {
  const JobStage stage = get_stage(job);
  const auto job_store = node.storage.open_store(job.id);
  const std::stop_callback abort_on_stop(stop_token, [&] { job_store->abort_operations(); });
  SurveyingStore store(*job_store);
  SegmentSurvey survey;
  SegmentSurvey irreplaceable;
  for (const SegmentSet& set : list_retained_sets(node.etcd, job)) {
    if (set.role != SegmentRole::kIrreplaceable && data == SurveyedData::kIrreplaceable) continue;
    bool is_listed = false;
    const SegmentSurvey added = store.survey_set(set, is_listed);
    survey += added;
    if (set.role == SegmentRole::kIrreplaceable) irreplaceable += added;
  }
  if (data == SurveyedData::kAll && stage == JobStage::kSealed)
    survey += survey_computed_sets(node.etcd, store, job);
  if (!survey.is_redundant || (data == SurveyedData::kAll && stage == JobStage::kSealed)) {
    // The segments of a job that has moved on may have been deleted.
    const std::optional<Job> current = find_job(node.etcd, job.name);
    if (!current || current->id != job.id) return {JobStage::kAbandoned};
    if (get_stage(*current) != stage ||
        current->record.specification.shards.mapping != job.record.specification.shards.mapping)
      return survey_job(node, *current, data, stop_token);
  }
  survey.has_lost_segment = irreplaceable.has_lost_segment;
  survey.has_segment_lost_elsewhere = irreplaceable.has_segment_lost_elsewhere;
  return {stage, std::move(survey)};
}

}  // namespace dfamin
