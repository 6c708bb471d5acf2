#include "node/checkpoint_segments.h"

#include "engine/engine.h"
#include "job/records/checkpoint_store.h"
#include "job/records/manifests.h"

namespace dfamin {

std::vector<SegmentRef> list_checkpoint_roots(const ProgressRecord& progress) {
  std::vector<SegmentRef> roots;
  if (progress.checkpoint.size != 0) roots.push_back(progress.checkpoint);
  for (const CheckpointRef& fallback : progress.fallback_checkpoints) roots.push_back(fallback.segment);
  return roots;
}

std::vector<SegmentRef> list_checkpoint_segments(SegmentStore& store, const SegmentRef& root,
                                                 LogListing log_listing) {
  std::vector<SegmentRef> segments;
  const Checkpoint checkpoint = decode_checkpoint(read_slices(store, root, &segments));
  const auto output = std::back_inserter(segments);
  std::ranges::copy(list_data_segments(checkpoint), output);
  if (log_listing == LogListing::kWithLog) std::ranges::copy(list_log_segments(store, checkpoint), output);
  return segments;
}

std::vector<SegmentRef> list_grouped_segments(SegmentStore& store, const JobRecord& record) {
  const JobSpecification& job = record.specification;
  if (job.shards.mapping.size == 0) return {};
  StoredMapping mapping = read_mapping_manifest(store, job.shards.mapping);
  std::vector<Dataset> datasets{std::move(mapping.state_ids), std::move(mapping.label_table)};
  if (!record.has_ended()) {
    datasets.push_back(std::move(mapping.repetitions));
    datasets.push_back(read_input_manifest(store, job.initial_checkpoint).automaton.rows);
  }
  std::vector<SegmentRef> segments{job.shards.mapping};
  for (const Dataset& dataset : datasets)
    std::ranges::transform(dataset, std::back_inserter(segments), &DatasetSegment::segment);
  return segments;
}

NamedSegments list_named_segments(SegmentStore& store, const Job& job, LogListing log_listing) {
  NamedSegments named{job.id, job.record.epoch_number, job.progress.latest_save_number,
                      list_grouped_segments(store, job.record)};
  for (const SegmentRef& root : list_checkpoint_roots(job.progress)) {
    try {
      std::ranges::copy(list_checkpoint_segments(store, root, log_listing),
                        std::back_inserter(named.segments));
    } catch (const LostSegmentError&) {
      if (root == job.progress.get_resume_checkpoint().segment) throw;
    }
  }
  return named;
}

}  // namespace dfamin
