// The translation between the etcd keys of a job or of the placement log and their stored records.
#pragma once

#include <array>

#include "job/records/job_table.h"
#include "records/stored_records.h"

namespace dfamin {

inline constexpr const char* kPlacementKey = "mirrored/storage/placement";
/// A copy of the latest published value of kPlacementKey. The nodes store and move fragments only by this
/// log.
inline constexpr const char* kPublishedPlacementKey = "mirrored/storage/published-placement";
static_assert(std::string_view(kPlacementKey).starts_with(kMirroredPrefix));

/// An etcd key of a job, or a prefix of such keys, and what replaces it in StoredEntries.
struct KeyMapping {
  std::string entry_key;
  std::string etcd_key;
  std::size_t page_size = 0;  ///< Of the reads of a prefix.

  /// For a key with the prefix `etcd_key`.
  std::string get_entry_key(const std::string& key) const { return entry_key + key.substr(etcd_key.size()); }
};

/// Returns the single keys. The first is the head.
std::vector<KeyMapping> list_stored_keys(const JobKeys& keys);
std::vector<KeyMapping> list_stored_prefixes(const JobKeys& keys);

RecordStage get_stage(const JobRecord& record);

/// Whether release 0.5.0 or a later one has written `head`, so that no field depends on its create_revision.
bool is_portable_head(const KeyValue& head);

/// Returns the job with only its head, and without a generation and a placement digest.
StoredJob decode_stored_head(const KeyValue& head);
/// The result has no generation.
StoredJob decode_stored_tombstone(const KeyValue& tombstone);
Operation make_tombstone_operation(const JobHeader& header);

/// Returns the put of the entry `key` of `job`. An unfinished job loses its epoch, and its next one gets a
/// number above any that the writes which etcd has lost may have used.
Operation make_entry_operation(const StoredJob& job, const std::string& key);

/// Divides the keys of the entries of `job` among transactions. The head is first.
std::vector<std::vector<std::string>> group_entry_keys(const StoredJob& job);

/// Returns, for each transaction, the puts that add `job` or its tombstone to an etcd that lacks its name.
std::vector<std::vector<Operation>> make_import_operations(const StoredJob& job);

/// The result has no generation.
PlacementRecord decode_placement(const KeyValue& entry);
Operation make_placement_operation(const PlacementRecord& placement);

}  // namespace dfamin
