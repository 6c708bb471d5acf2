// Local evidence that a node's record store is the one that it last wrote, by the method of disk_seal.h. An
// incremental restore keeps the unchanged seal, so the store's revision and promise are recorded with it.
#pragma once

#include "base/periodic_task.h"
#include "config/node_files.h"
#include "records/record_store.h"

namespace dfamin {

/// Adds StoreState::disk and StoreState::admitting_generation to another log. A failure to write the seal is
/// no error: the earlier seal claims less.
class SealedRecordLog : public RecordLog {
 public:
  SealedRecordLog(const NodeConfig& config, RecordLog& log);
  ~SealedRecordLog() override;

  StoreContent load_content() override;
  void save_content(const StoreContent& content, const RecordChanges& changes) override;
  void rewrite_content(const StoreContent& content) override;

 private:
  struct Seal {
    StoreState state;
    Revision revision = 0;

    bool operator==(const Seal&) const = default;
  };

  void inspect_seal(StoreContent& content) const;
  void update_seal(const StoreContent& content);
  void write_seal();

  const NodeFiles files_;
  const bool no_disk_rollback_;
  RecordLog& log_;
  std::mutex mutex_;  // Guards `seal_`.
  Seal seal_;
  std::mutex write_mutex_;  // Guards the next two members, and the files.
  Seal written_seal_;
  bool has_seal_file_ = false;
  PeriodicTask task_;
};

}  // namespace dfamin
