#include "node/job_survey.h"

#include <spdlog/spdlog.h>

#include "base/format_version.h"
#include "base/record_codec.h"
#include "engine/result_index.h"
#include "job/records/checkpoint_store.h"
#include "job/records/job_table.h"
#include "job/records/manifests.h"
#include "job/records/part_table.h"

namespace dfamin {
namespace {

struct UnreadableError : std::exception {};

/// `value` is a SegmentRef, has one as its member `segment`, or is a range of such values.
template <typename Value>
void collect_segments(const Value& value, std::vector<SegmentRef>& segments) {
  if constexpr (std::is_same_v<Value, SegmentRef>) {
    if (value != SegmentRef()) segments.push_back(value);
  } else if constexpr (std::ranges::range<Value>) {
    for (const auto& element : value) collect_segments(element, segments);
  } else {
    collect_segments(value.segment, segments);
  }
}

/// Surveys each segment that is read, and throws UnreadableError where a read would wait for its timeout.
class SurveyingStore : public SegmentStore {
 public:
  explicit SurveyingStore(JobStore& store) : store_(store) {}

  /// Surveys the segments that `values` name, each only once, and returns whether the new ones are readable.
  bool add_segments(const auto&... values) {
    std::vector<SegmentRef> segments;
    (collect_segments(values, segments), ...);
    std::erase_if(segments,
                  [&](const SegmentRef& segment) { return !known_locators_.insert(segment.locator).second; });
    if (segments.empty()) return true;
    const SegmentSurvey added = store_.survey_segments(segments);
    survey_ += added;
    return added.get_readability() == Readability::kReadable && !added.has_undetermined_segment;
  }

  /// Returns the survey of the segments that `list_segments` reads or adds.
  SegmentSurvey run_survey(const auto& list_segments) {
    try {
      list_segments();
    } catch (const UnreadableError&) {
      // The survey has the reason.
    } catch (const AbortedError&) {
      throw;
    } catch (const std::exception& error) {
      spdlog::debug("cannot list the segments of a job: {}", error.what());
      survey_ += {.has_undetermined_segment = true, .is_redundant = false};
    }
    return std::exchange(survey_, {});
  }

  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    if (!add_segments(ranges)) throw UnreadableError();
    return store_.read_ranges(ranges);
  }

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    return store_.put_segment(std::move(content), retention);
  }

  bool is_remote() const override { return true; }

 private:
  JobStore& store_;
  SegmentSurvey survey_;
  std::set<decltype(SegmentRef::locator)> known_locators_;
};

void add_result(SurveyingStore& store, const ResultManifest& manifest) {
  for (const Dataset* index : {&manifest.row_index, &manifest.state_map_index}) {
    // One segment at a time, so that the coordinator's link stays available to a running job.
    for (const DatasetSegment& segment : *index) {
      std::vector<SegmentRange> ranges;
      for (const VerifiedPiece& piece : read_result_index(store, {&segment, 1}))
        ranges.push_back(piece.location.range);
      store.add_segments(ranges);
    }
  }
}

void add_checkpoint(SurveyingStore& store, const SegmentRef& root) try {
  const Checkpoint checkpoint = decode_checkpoint(read_slices(store, root));
  store.add_segments(checkpoint.input.rows, checkpoint.log, list_dataset_segments(checkpoint));
  for (const SegmentRef& index : checkpoint.log_indexes) {
    const SharedBytes content = store.read_ranges(std::array{SegmentRange{index, 0, index.size}})[0];
    store.add_segments(decode_records(content.bytes).reinterpret_as<LogSegment>());
  }
} catch (const UnsupportedVersionError& error) {
  spdlog::debug("the job will discard its checkpoint: {}", error.what());
}

SegmentSurvey survey_checkpoints(SurveyingStore& store, const ProgressRecord& progress) {
  std::vector<SegmentRef> roots;
  collect_segments(progress.checkpoint, roots);
  collect_segments(progress.fallback_checkpoints, roots);
  SegmentSurvey survey;
  for (const SegmentRef& root : roots) survey += store.run_survey([&] { add_checkpoint(store, root); });
  return survey;
}

}  // namespace

JobStage get_stage(const Job& job) {
  if (job.record.state == JobState::kUploading) return JobStage::kUploading;
  if (job.record.state == JobState::kComplete) return JobStage::kComplete;
  return job.record.has_ended() ? JobStage::kAbandoned : JobStage::kSealed;
}

JobSurvey survey_job(const NodeContext& node, const Job& job, SurveyedData data,
                     const std::stop_token& stop_token) {
  const JobStage stage = get_stage(job);
  const auto job_store = node.storage.open_store(job.id);
  const std::stop_callback abort_on_stop(stop_token, [&] { job_store->abort_operations(); });
  SurveyingStore store(*job_store);
  SegmentSurvey survey = store.run_survey([&] {
    if (stage == JobStage::kUploading) {
      store.add_segments(read_part_segments(store, read_part_records(node.etcd, job.name)));
    } else if (stage == JobStage::kSealed) {
      store.add_segments(
          read_input_manifest(store, job.record.specification.initial_checkpoint).automaton.rows);
    } else if (stage == JobStage::kComplete) {
      add_result(store, read_result_manifest(store, job.record.result));
    }
  });
  const bool has_lost_data = survey.has_lost_segment;
  if (data == SurveyedData::kAll && stage == JobStage::kSealed)
    survey += survey_checkpoints(store, job.progress);
  if (!survey.is_redundant) {
    // The segments of a job that has moved on may have been deleted.
    const std::optional<Job> current = find_job(node.etcd, job.name);
    if (!current || current->id != job.id) return {JobStage::kAbandoned};
    if (get_stage(*current) != stage) return survey_job(node, *current, data, stop_token);
  }
  survey.has_lost_segment = has_lost_data;
  return {stage, std::move(survey)};
}

}  // namespace dfamin
