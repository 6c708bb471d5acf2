#include "node/sealed_record_log.h"

#include <spdlog/spdlog.h>

#include "base/machine.h"
#include "etcd/supervisor/disk_seal.h"

namespace dfamin {
namespace {

constexpr std::chrono::seconds kWriteInterval{5};

/// Does not fall while the records of a new generation have yet to follow its member list.
Revision get_store_revision(const RecordSet& records) {
  return std::max(records.get_latest_revision(),
                  records.get_members().generation.counter * kRevisionsPerGeneration);
}

}  // namespace

SealedRecordLog::SealedRecordLog(const NodeConfig& config, RecordLog& log)
    : files_(config),
      no_disk_rollback_(config.no_disk_rollback),
      log_(log),
      task_("sealing the record store", kWriteInterval, [this] { write_seal(); }) {}

SealedRecordLog::~SealedRecordLog() { write_seal(); }

StoreContent SealedRecordLog::load_content() {
  StoreContent content = log_.load_content();
  inspect_seal(content);
  const std::scoped_lock lock(write_mutex_, mutex_);
  written_seal_ = seal_ = {content.state, get_store_revision(content.records)};
  has_seal_file_ = content.state.is_admitted();
  return content;
}

void SealedRecordLog::save_content(const StoreContent& content, const RecordChanges& changes) {
  log_.save_content(content, changes);
  update_seal(content);
}

void SealedRecordLog::rewrite_content(const StoreContent& content) {
  log_.rewrite_content(content);
  update_seal(content);
}

void SealedRecordLog::inspect_seal(StoreContent& content) const {
  StoreState& state = content.state;
  const std::optional<nlohmann::json> recorded = read_state_file(files_.store_seal_identity);
  if (!recorded || recorded->value("identity", nlohmann::json()) != get_file_identity(files_.store_seal) ||
      recorded->value("revision", Revision{0}) > get_store_revision(content.records) ||
      recorded->value("promise", Generation{}) > state.promise) {
    std::error_code error;  // A node with a failing disk must start too.
    std::filesystem::remove(files_.store_seal_identity, error);
    state.disk = DiskState::kReplaced;
    return;
  }
  state.disk = recorded->value("disk", DiskState::kIntact);
  if (no_disk_rollback_ || recorded->value("boot_id", "") == get_boot_id()) {
    state.admitting_generation = recorded->value("admitting_generation", Generation{});
  } else {
    state.disk = std::min(state.disk, DiskState::kRebooted);
  }
  if (no_disk_rollback_ && state.disk == DiskState::kRebooted) state.disk = DiskState::kIntact;
}

/// Only a change of the state is written at once, so that most publications wait for no further sync.
void SealedRecordLog::update_seal(const StoreContent& content) {
  std::unique_lock lock(mutex_);
  const Seal previous = std::exchange(seal_, {content.state, get_store_revision(content.records)});
  const bool is_due = previous.state != seal_.state || previous.revision > seal_.revision;
  lock.unlock();
  if (is_due) write_seal();
}

void SealedRecordLog::write_seal() try {
  const std::lock_guard write_lock(write_mutex_);
  std::unique_lock lock(mutex_);
  const Seal seal = seal_;
  lock.unlock();
  if (seal == written_seal_ || (seal.state == written_seal_.state && !has_seal_file_)) return;
  if (!has_seal_file_) {
    create_private_directory(files_.store_seal.parent_path());
    write_file_atomically(files_.store_seal, "", kPrivateFileMode);
    has_seal_file_ = true;
  }
  write_state_file(files_.store_seal_identity, {{"identity", get_file_identity(files_.store_seal)},
                                                {"boot_id", get_boot_id()},
                                                {"revision", seal.revision},
                                                {"promise", seal.state.promise},
                                                {"disk", seal.state.disk},
                                                {"admitting_generation", seal.state.admitting_generation}});
  written_seal_ = seal;
} catch (const std::exception& error) {
  spdlog::warn("cannot seal the record store: {}", error.what());
}

}  // namespace dfamin
