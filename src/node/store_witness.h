// Evidence about a node's record store that is kept outside the volume of its data and runtime directories.
// That volume can return to an earlier state with both directories, by a snapshot or by a late mount.
//
// A store has a random ID. The formation record beside node.toml has that of the last store that confirmed
// records. So has a file in /dev/shm, which lasts until the next boot, and also identifies the content that
// this store last saved. A store that confirms nothing leaves both alone, and so cannot vouch for itself.
#pragma once

#include <nlohmann/json.hpp>

#include "config/node_config.h"
#include "records/record_store.h"

namespace dfamin {

/// A failure to write is no error, so that a node runs with a read-only configuration or without /dev/shm.
class StoreWitness {
 public:
  explicit StoreWitness(NodeConfig config);

  /// Returns the most that the evidence shows of the store that has loaded `content`. `is_same_boot` says
  /// whether it was last marked since the machine booted, and `was_witnessed` whether by release 0.6.0 or
  /// later.
  DiskState inspect_store(const StoreContent& content, bool is_same_boot, bool was_witnessed) const;

  /// The state of the disk when the store last confirmed records. Requires that inspect_store finds it
  /// intact.
  DiskState get_recorded_disk() const { return fields_.value("disk", DiskState::kIntact); }

  /// Requires a call before record_save. `is_replaced` gives the store a new ID.
  void begin_store(const StoreContent& content, bool is_replaced);
  /// Calls `save`, which makes `content` durable or throws.
  void record_save(const StoreContent& content, const std::function<void()>& save);

 private:
  void write_memory_file(const nlohmann::json& fingerprints, DiskState disk);

  const NodeConfig config_;
  const std::filesystem::path memory_file_;
  nlohmann::json fields_;  ///< Of `memory_file_`.
  /// Beside the marker, which an earlier release rewrites.
  const std::filesystem::path id_file_ = config_.runtime_directory / "store-id.json";
  std::uint64_t store_id_;  ///< That of `id_file_`, or 0.
  bool has_recorded_store_id_ = false;
  nlohmann::json saved_fingerprint_;
  DiskState saved_disk_ = DiskState::kIntact;
};

}  // namespace dfamin
