// The roots of a job's irreplaceable data. Unlike a checkpoint, they stay readable in every later version.
#pragma once

#include "shardfile/stored_mapping.h"

namespace dfamin {

/// The input of a sealed job. That of shard files has their segments, and the record checksum.
struct InputManifest {
  StoredAutomaton automaton;
  std::uint64_t checksum = 0;  ///< The transition checksum, computed from the user's files.
};

/// The result of a complete job. Each index lists the verified pieces of a dataset: see
/// engine/result_index.h.
struct ResultManifest {
  /// In the order of ResultDataset.
  std::array<const Dataset*, 4> get_indexes() const {
    return {&row_index, &state_map_index, &state_id_index, &label_table_index};
  }
  /// False for a job of parts, and for the shard files of release 0.5.0: only its StoredMapping has their
  /// tables.
  bool has_table_indexes() const { return !state_id_index.empty(); }

  std::uint64_t digest = 0;
  Dataset row_index;
  Dataset state_map_index;
  Dataset state_id_index;
  Dataset label_table_index;
};

// These return when the manifest is durable.
SegmentRef write_input_manifest(SegmentStore& store, const InputManifest& manifest,
                                Retention retention = Retention::kInput);
SegmentRef write_result_manifest(SegmentStore& store, const ResultManifest& manifest);
SegmentRef write_mapping_manifest(SegmentStore& store, const StoredMapping& mapping);

// These throw CorruptDataError, UnsupportedVersionError or the errors of `store`.
InputManifest read_input_manifest(SegmentStore& store, const SegmentRef& segment);
ResultManifest read_result_manifest(SegmentStore& store, const SegmentRef& segment);
StoredMapping read_mapping_manifest(SegmentStore& store, const SegmentRef& segment);

}  // namespace dfamin
