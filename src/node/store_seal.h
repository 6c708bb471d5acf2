// Local evidence that a node's record store is the one that it last wrote, by the method of disk_seal.h. An
// incremental restore keeps the unchanged seal, so the store's revision is recorded with it.
#pragma once

#include <atomic>

#include "config/disk_state.h"
#include "config/node_files.h"
#include "records/record_store.h"

namespace dfamin {

class StoreSeal {
 public:
  /// Must precede the first publication to `store`.
  StoreSeal(const NodeConfig& config, RecordStore& store);

  ~StoreSeal();

  /// Thread-safe.
  DiskState get_disk_state() const { return state_; }

  /// Declares that the store has had a completed publication that began after this process started, and
  /// records its revision now and then. Calls must not overlap.
  void mark_intact();

 private:
  DiskState inspect_seal(bool no_disk_rollback) const;
  void write_seal();
  Revision get_store_revision() const;

  const NodeFiles files_;
  RecordStore& store_;
  std::atomic<DiskState> state_;
  Clock::time_point next_write_time_;
  std::optional<Revision> sealed_revision_;
};

}  // namespace dfamin
