// Local evidence that a node's record store is the one that it last wrote, by the method of
// identity_marker.h. An incremental restore keeps the unchanged marker, so the store's revision and promise
// are recorded with it. A StoreWitness shows a rollback of the marker together with that record.
//
// `chown` and `chmod` also change the marker's identity. So a clean stop creates a *stop marker*, which the
// next start deletes, and records its birth time together with the digest of the records.
#pragma once

#include "base/periodic_task.h"
#include "config/node_files.h"
#include "node/store_witness.h"
#include "records/record_store.h"

namespace dfamin {

/// Adds StoreState::disk and StoreState::admitting_generation to another log. A failure to write the marker
/// is no error: the earlier marker claims less.
class MarkedRecordLog : public RecordLog {
 public:
  MarkedRecordLog(const NodeConfig& config, RecordLog& log);
  ~MarkedRecordLog() override;

  StoreContent load_content() override;
  void save_content(const StoreContent& content, const RecordChanges& changes) override;
  void rewrite_content(const StoreContent& content) override;
  bool is_damaged() override { return log_.is_damaged(); }

 private:
  struct Marker {
    StoreState state;
    Revision revision = 0;
    std::uint64_t digest = 0;

    bool operator==(const Marker&) const = default;
  };

  /// Returns whether the marker must be written again, as when only the stop marker shows that it is valid.
  bool inspect_marker(StoreContent& content);
  void update_marker(const StoreContent& content);
  void write_marker(bool is_stopping = false);

  const NodeFiles files_;
  const std::filesystem::path stop_marker_ = files_.store_marker.string() + "-stop";
  const bool no_disk_rollback_;
  RecordLog& log_;
  StoreWitness witness_;
  std::mutex mutex_;  // Guards `marker_`.
  Marker marker_;
  std::mutex write_mutex_;  // Guards the next two members, and the files.
  Marker written_marker_;
  bool has_marker_file_ = false;
  PeriodicTask task_;
};

}  // namespace dfamin
