#include "node/job_survey.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/format_version.h"
#include "engine/result_index.h"
#include "job/records/job_table.h"
#include "job/records/manifests.h"
#include "job/records/paged_read.h"
#include "job/records/part_table.h"
#include "job/records/symbol_store.h"
#include "job/transfer/receipt.h"
#include "node/checkpoint_segments.h"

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

/// Returns the segments of the saved receipts.
std::vector<SegmentRef> read_unfinished_segments(EtcdClient& etcd, const Job& job) {
  std::vector<SegmentRef> segments;
  visit_records(etcd, JobKeys(job.name).receipt_prefix, [&](const nlohmann::json& batch) {
    for (const SegmentReceipt& receipt : parse_saved_receipts(batch)) {
      if (const auto stored = find_stored_segment(receipt, job.id, batch.at("part").get<PartRange>().shape))
        segments.push_back(stored->extent.segment);
    }
    return true;
  });
  return segments;
}

void add_checkpoint(SurveyingStore& store, const SegmentRef& root) try {
  store.add_segments(list_checkpoint_segments(store, root));
} catch (const UnsupportedVersionError& error) {
  spdlog::debug("the job will discard its checkpoint: {}", error.what());
}

std::vector<SegmentRef> read_checkpoint_roots(EtcdClient& etcd, const Job& job) {
  const std::optional<Job> current = find_job(etcd, job.name);
  if (!current || current->id != job.id || current->record.has_ended()) return {};
  return list_checkpoint_roots(current->progress);
}

/// A checkpoint is deleted soon after the next commit, so it is looked up as late as possible.
SegmentSurvey survey_checkpoints(EtcdClient& etcd, SurveyingStore& store, const Job& job) {
  const std::vector<SegmentRef> roots = read_checkpoint_roots(etcd, job);
  SegmentSurvey survey;
  for (const SegmentRef& root : roots) {
    bool is_listed = false;
    survey += store.run_survey([&] {
      add_checkpoint(store, root);
      is_listed = true;
    });
    if (!is_listed && std::ranges::count(read_checkpoint_roots(etcd, job), root) == 0)
      survey.is_relocated = false;
  }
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
  // A job of a release before 0.4.0 can get names after its seal.
  const bool has_metadata_segments =
      stage == JobStage::kUploading ||
      (stage != JobStage::kAbandoned &&
       (job.record.specification.has_metadata_segments || !job.record.records_symbol_names));
  std::vector<PartRecord> parts;
  SegmentSurvey survey = store.run_survey([&] {
    if (has_metadata_segments) {
      parts = read_part_records(node.etcd, job.name);
      store.add_segments(read_symbol_segment(node.etcd, job.name));
    }
    if (stage == JobStage::kUploading) {
      store.add_segments(read_part_segments(store, parts));
    } else if (stage == JobStage::kSealed) {
      const JobSpecification& input = job.record.specification;
      store.add_segments(
          read_input_manifest(store, input.has_shards() ? input.shards.records : input.initial_checkpoint)
              .automaton.rows);
    } else if (stage == JobStage::kComplete) {
      add_result(store, read_result_manifest(store, job.record.result));
      store.add_segments(list_grouped_segments(store, job.record));
    }
  });
  const SegmentSurvey irreplaceable = survey;
  if (data == SurveyedData::kAll)
    survey += store.run_survey([&] {
      std::vector<SegmentRange> member_lists(parts.size());
      std::ranges::transform(parts, member_lists.begin(), &PartRecord::member_list);
      store.add_segments(member_lists);
    });
  if (data == SurveyedData::kAll && stage == JobStage::kUploading)
    survey += store.run_survey([&] { store.add_segments(read_unfinished_segments(node.etcd, job)); });
  if (data == SurveyedData::kAll && stage == JobStage::kSealed) {
    survey += store.run_survey([&] { store.add_segments(list_grouped_segments(store, job.record)); });
    survey += survey_checkpoints(node.etcd, store, job);
  }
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
