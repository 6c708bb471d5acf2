#include "node/marked_record_log.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/machine.h"
#include "etcd/supervisor/identity_marker.h"

namespace dfamin {
namespace {

constexpr std::chrono::seconds kWriteInterval{5};

/// Does not fall while the records of a new generation have yet to follow its member list.
Revision get_store_revision(const RecordSet& records) {
  return std::max(records.get_latest_revision(),
                  records.get_members().generation.counter * kRevisionsPerGeneration);
}

/// Null if `stop_marker` is missing, or its file system has no birth times.
nlohmann::json describe_stop(const std::filesystem::path& stop_marker, std::uint64_t digest) {
  struct statx status = {};
  statx(AT_FDCWD, stop_marker.c_str(), 0, STATX_BTIME, &status);
  if ((status.stx_mask & STATX_BTIME) == 0) return nullptr;
  return {status.stx_btime.tv_sec, status.stx_btime.tv_nsec, digest};
}

}  // namespace

MarkedRecordLog::MarkedRecordLog(const NodeConfig& config, RecordLog& log)
    : files_(config),
      no_disk_rollback_(config.no_disk_rollback),
      log_(log),
      witness_(config),
      task_("marking the record store", kWriteInterval, [this] { write_marker(); }) {}

MarkedRecordLog::~MarkedRecordLog() { write_marker(/*is_stopping=*/true); }

StoreContent MarkedRecordLog::load_content() {
  StoreContent content = log_.load_content();
  const bool needs_renewal = inspect_marker(content);
  std::error_code error;
  std::filesystem::remove(stop_marker_, error);
  {
    const std::scoped_lock lock(write_mutex_, mutex_);
    written_marker_ =
        marker_ = {content.state, get_store_revision(content.records), content.records.get_digest()};
    has_marker_file_ = content.state.is_admitted();
    if (needs_renewal) written_marker_.revision = -1;
  }
  write_marker();
  return content;
}

void MarkedRecordLog::save_content(const StoreContent& content, const RecordChanges& changes) {
  witness_.record_save(content, [&] { log_.save_content(content, changes); });
  update_marker(content);
}

void MarkedRecordLog::rewrite_content(const StoreContent& content) {
  witness_.record_save(content, [&] { log_.rewrite_content(content); });
  update_marker(content);
}

bool MarkedRecordLog::inspect_marker(StoreContent& content) {
  StoreState& state = content.state;
  const std::optional<nlohmann::json> recorded = read_state_file(files_.store_marker_identity);
  const bool has_same_identity =
      recorded && recorded->value("identity", nlohmann::json()) == get_file_identity(files_.store_marker);
  const nlohmann::json stop = describe_stop(stop_marker_, content.records.get_digest());
  const bool was_witnessed = recorded && recorded->value("is_witnessed", false);
  const DiskState witnessed_disk = witness_.inspect_store(
      content, recorded && recorded->value("boot_id", "") == get_boot_id(), was_witnessed);
  const bool matches_marker =
      recorded &&
      (has_same_identity || (!stop.is_null() && recorded->value("stop", nlohmann::json()) == stop)) &&
      recorded->value("revision", Revision{0}) <= get_store_revision(content.records) &&
      recorded->value("promise", Generation{}) <= state.promise;
  if (!matches_marker || witnessed_disk == DiskState::kReplaced) {
    std::error_code error;  // A node with a failing disk must start too.
    std::filesystem::remove(files_.store_marker_identity, error);
    // The whole volume has returned, and so has the etcd member with its marker.
    if (matches_marker && state.is_complete) std::filesystem::remove(files_.marker_identity, error);
    state.disk = DiskState::kReplaced;
    witness_.begin_store(content, /*is_replaced=*/true);
    return false;
  }
  state.disk = recorded->value("disk", DiskState::kIntact);
  if (no_disk_rollback_ || witnessed_disk == DiskState::kIntact) {
    state.admitting_generation = recorded->value("admitting_generation", Generation{});
    if (witnessed_disk == DiskState::kIntact) state.disk = std::min(state.disk, witness_.get_recorded_disk());
  } else {
    state.disk = std::min(state.disk, DiskState::kRebooted);
  }
  if (no_disk_rollback_ && state.disk == DiskState::kRebooted) state.disk = DiskState::kIntact;
  witness_.begin_store(content, /*is_replaced=*/false);
  return !has_same_identity || !was_witnessed;
}

/// Only a change of the state is written at once, so that most publications wait for no further sync.
void MarkedRecordLog::update_marker(const StoreContent& content) {
  std::unique_lock lock(mutex_);
  const Marker previous = std::exchange(
      marker_, {content.state, get_store_revision(content.records), content.records.get_digest()});
  const bool is_due = previous.state != marker_.state || previous.revision > marker_.revision;
  lock.unlock();
  if (is_due) write_marker();
}

void MarkedRecordLog::write_marker(bool is_stopping) try {
  const std::lock_guard write_lock(write_mutex_);
  std::unique_lock lock(mutex_);
  const Marker marker = marker_;
  lock.unlock();
  if ((marker == written_marker_ && !is_stopping) ||
      (marker.state == written_marker_.state && !has_marker_file_))
    return;
  if (!has_marker_file_) {
    create_private_directory(files_.store_marker.parent_path());
    write_file_atomically(files_.store_marker, "", kPrivateFileMode);
    has_marker_file_ = true;
  }
  if (is_stopping) write_file_atomically(stop_marker_, "", kPrivateFileMode);
  write_state_file(files_.store_marker_identity,
                   {{"identity", get_file_identity(files_.store_marker)},
                    {"stop", is_stopping ? describe_stop(stop_marker_, marker.digest) : nlohmann::json()},
                    {"is_witnessed", true},
                    {"boot_id", get_boot_id()},
                    {"revision", marker.revision},
                    {"promise", marker.state.promise},
                    {"disk", marker.state.disk},
                    {"admitting_generation", marker.state.admitting_generation}});
  written_marker_ = marker;
} catch (const std::exception& error) {
  spdlog::warn("cannot write the identity marker of the record store: {}", error.what());
}

}  // namespace dfamin
