#include "node/job_segments.h"

#include "engine/engine.h"
#include "engine/result_index.h"
#include "job/records/checkpoint_store.h"
#include "job/records/manifests.h"
#include "job/records/paged_read.h"
#include "job/records/part_table.h"
#include "job/records/symbol_store.h"
#include "job/transfer/receipt.h"

namespace dfamin {
namespace {

/// `values` is a range whose elements have a SegmentRef as their `projection`.
void pass_segments(const auto& values, const auto& projection, const SegmentConsumer& consume) {
  std::vector<SegmentRef> segments(values.size());
  std::ranges::transform(values, segments.begin(), projection);
  consume(segments);
}

void pass_dataset(const Dataset& dataset, const SegmentConsumer& consume) {
  pass_segments(dataset, &DatasetSegment::segment, consume);
}

SegmentSet make_input_set(SegmentRole role, const SegmentRef& manifest) {
  return {role,
          [manifest](SegmentStore& store, const SegmentConsumer& consume) {
            consume({&manifest, 1});
            pass_dataset(read_input_manifest(store, manifest).automaton.rows, consume);
          },
          manifest};
}

SegmentSet make_checkpoint_set(SegmentRole role, const SegmentRef& root, LogListing log_listing) {
  return {role,
          [=](SegmentStore& store, const SegmentConsumer& consume) {
            std::vector<SegmentRef> slices;
            const Checkpoint checkpoint = decode_checkpoint(read_slices(store, root, &slices));
            consume(slices);
            consume(list_data_segments(checkpoint));
            if (log_listing == LogListing::kWithLog) consume(list_log_segments(store, checkpoint));
          },
          root};
}

void list_mapping(const JobRecord& record, SegmentStore& store, const SegmentConsumer& consume) {
  const SegmentRef& manifest = record.specification.shards.mapping;
  consume({&manifest, 1});
  const StoredMapping mapping = read_mapping_manifest(store, manifest);
  pass_dataset(mapping.state_ids, consume);
  pass_dataset(mapping.label_table, consume);
  if (!record.has_ended()) pass_dataset(mapping.repetitions, consume);
}

void list_result(const JobRecord& record, SegmentStore& store, const SegmentConsumer& consume) {
  consume({&record.result, 1});
  const ResultManifest manifest = read_result_manifest(store, record.result);
  for (const Dataset* index : manifest.get_indexes()) {
    // One segment at a time, so that the coordinator's link stays available to a running job.
    for (const DatasetSegment& segment : *index) {
      consume({&segment.segment, 1});
      pass_segments(
          read_result_index(store, {&segment, 1}),
          [](const VerifiedPiece& piece) { return piece.location.range.segment; }, consume);
    }
  }
  if (record.specification.has_shards() && !manifest.has_table_indexes())
    list_mapping(record, store, consume);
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

}  // namespace

JobStage get_stage(const Job& job) {
  if (job.record.state == JobState::kUploading) return JobStage::kUploading;
  if (job.record.state == JobState::kComplete) return JobStage::kComplete;
  return job.record.has_ended() ? JobStage::kAbandoned : JobStage::kSealed;
}

std::vector<SegmentSet> list_computed_sets(const Job& job, LogListing log_listing) {
  using enum SegmentRole;
  if (job.record.has_ended()) return {};
  std::vector<SegmentSet> sets;
  const SegmentRef latest = job.progress.get_resume_checkpoint().segment;
  if (latest.size != 0) sets.push_back(make_checkpoint_set(kRequired, latest, log_listing));
  for (const CheckpointRef& fallback : job.progress.fallback_checkpoints) {
    if (fallback.segment != latest)
      sets.push_back(make_checkpoint_set(kFallback, fallback.segment, log_listing));
  }
  const JobSpecification& input = job.record.specification;
  if (input.shards.mapping.size != 0 && log_listing == LogListing::kWithLog) {
    sets.push_back({kRequired, std::bind_front(list_mapping, std::cref(job.record)), input.shards.mapping});
    sets.push_back(make_input_set(kFallback, input.initial_checkpoint));
  }
  return sets;
}

std::vector<SegmentSet> list_retained_sets(EtcdClient& etcd, const Job& job) {
  using enum SegmentRole;
  const JobStage stage = get_stage(job);
  if (stage == JobStage::kAbandoned) return {};
  const JobSpecification& input = job.record.specification;
  const bool has_metadata = stage == JobStage::kUploading || job.record.may_have_metadata_segments();
  std::vector<SegmentSet> sets;
  if (has_metadata) {
    sets.push_back({kIrreplaceable, [&](SegmentStore&, const SegmentConsumer& consume) {
                      consume(std::array{read_symbol_segment(etcd, job.name)});
                    }});
  }
  if (stage == JobStage::kUploading) {
    sets.push_back({kIrreplaceable, [&](SegmentStore& store, const SegmentConsumer& consume) {
                      pass_dataset(read_part_segments(store, read_part_records(etcd, job.name)), consume);
                    }});
    sets.push_back({kAuxiliary, [&](SegmentStore&, const SegmentConsumer& consume) {
                      consume(read_unfinished_segments(etcd, job));
                    }});
  } else if (stage == JobStage::kSealed) {
    sets.push_back(
        make_input_set(kIrreplaceable, input.has_shards() ? input.shards.records : input.initial_checkpoint));
  } else {
    sets.push_back({kIrreplaceable, std::bind_front(list_result, std::cref(job.record))});
  }
  if (has_metadata) {
    sets.push_back({kAuxiliary, [&](SegmentStore&, const SegmentConsumer& consume) {
                      pass_segments(
                          read_part_records(etcd, job.name),
                          [](const PartRecord& part) { return part.member_list.segment; }, consume);
                    }});
  }
  return sets;
}

NamedSegments list_named_segments(SegmentStore& store, const Job& job, LogListing log_listing) {
  NamedSegments named{job.id, job.record.epoch_number, job.progress.latest_save_number};
  for (const SegmentSet& set : list_computed_sets(job, log_listing)) {
    try {
      set.list_segments(store, [&](std::span<const SegmentRef> segments) {
        named.segments.insert(named.segments.end(), segments.begin(), segments.end());
      });
    } catch (const LostSegmentError&) {
      if (set.role != SegmentRole::kFallback) throw;
    }
  }
  return named;
}

}  // namespace dfamin
