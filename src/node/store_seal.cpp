#include "node/store_seal.h"

#include <spdlog/spdlog.h>

#include "base/machine.h"
#include "etcd/supervisor/disk_seal.h"

namespace dfamin {

StoreSeal::StoreSeal(const NodeConfig& config, RecordStore& store)
    : files_(config), store_(store), state_(inspect_seal(config.no_disk_rollback)) {}

StoreSeal::~StoreSeal() {
  try {
    if (sealed_revision_) write_seal();
  } catch (const std::exception& error) {
    spdlog::warn("cannot seal the record store: {}", error.what());
  }
}

void StoreSeal::mark_intact() {
  constexpr std::chrono::seconds kWriteInterval{5};
  state_ = DiskState::kIntact;
  if (Clock::now() < next_write_time_) return;
  next_write_time_ = Clock::now() + kWriteInterval;
  write_seal();
}

void StoreSeal::write_seal() {
  const Revision revision = get_store_revision();
  if (revision == sealed_revision_) return;
  if (!sealed_revision_) write_file_atomically(files_.store_seal, "", kPrivateFileMode);
  write_state_file(files_.store_seal_identity, {{"identity", get_file_identity(files_.store_seal)},
                                                {"boot_id", get_boot_id()},
                                                {"revision", revision}});
  sealed_revision_ = revision;
}

DiskState StoreSeal::inspect_seal(bool no_disk_rollback) const {
  const std::optional<nlohmann::json> recorded = read_state_file(files_.store_seal_identity);
  if (!recorded || recorded->value("identity", nlohmann::json()) != get_file_identity(files_.store_seal) ||
      recorded->value("revision", Revision{0}) > get_store_revision()) {
    std::error_code error;  // A node with a failing disk must start too.
    std::filesystem::remove(files_.store_seal_identity, error);
    return DiskState::kReplaced;
  }
  return no_disk_rollback || recorded->value("boot_id", "") == get_boot_id() ? DiskState::kIntact
                                                                             : DiskState::kRebooted;
}

Revision StoreSeal::get_store_revision() const {
  return store_.read_content(
      [](const StoreContent& content) { return content.records.get_latest_revision(); });
}

}  // namespace dfamin
