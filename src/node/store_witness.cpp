#include "node/store_witness.h"

#include <spdlog/spdlog.h>

#include "config/node_files.h"

namespace dfamin {
namespace {

std::filesystem::path get_fingerprint_file(std::uint64_t store_id) {
  return fmt::format("/dev/shm/dfamin-store-{:016x}.json", store_id);
}

nlohmann::json compute_fingerprint(const StoreContent& content) {
  return {content.records.get_digest(), content.state.promise};
}

/// Returns null if `file` is missing, damaged or unreadable.
nlohmann::json read_field(const std::filesystem::path& file, const char* name) try {
  return read_state_file(file).value_or(nlohmann::json::object()).value(name, nlohmann::json());
} catch (const std::system_error&) {
  return nullptr;
}

/// Removes `file` if it cannot be written, because an outdated one would contradict an intact store.
void write_field(const std::filesystem::path& file, const char* name, const nlohmann::json& value) try {
  write_state_file(file, {{name, value}});
} catch (const std::exception& error) {
  spdlog::debug("cannot write the witness of the record store: {}", error.what());
  std::error_code ignored;
  std::filesystem::remove(file, ignored);
}

}  // namespace

StoreWitness::StoreWitness(const NodeConfig& config)
    : store_id_file_(config.file.parent_path() /
                     fmt::format("store-{}-{}.json", config.cluster_name, config.address.id)) {}

DiskState StoreWitness::inspect_store(std::uint64_t store_id, const StoreContent& content,
                                      bool is_same_boot) const {
  const nlohmann::json admitted_id = read_field(store_id_file_, "store_id");
  if (!admitted_id.is_null() && admitted_id != store_id) return DiskState::kReplaced;
  const nlohmann::json fingerprints = read_field(get_fingerprint_file(store_id), "fingerprints");
  if (!is_same_boot || fingerprints.is_null()) return DiskState::kRebooted;
  return std::count(fingerprints.begin(), fingerprints.end(), compute_fingerprint(content)) > 0
             ? DiskState::kIntact
             : DiskState::kReplaced;
}

void StoreWitness::begin_store(std::uint64_t store_id, const StoreContent& content) {
  store_id_ = store_id;
  record_save(content, [] {});
}

void StoreWitness::record_save(const StoreContent& content, const std::function<void()>& save) {
  const nlohmann::json fingerprint = compute_fingerprint(content);
  const bool has_changed = fingerprint != saved_fingerprint_;
  // After a kill during `save`, the store has either content.
  if (has_changed) write_fingerprints(nlohmann::json::array({saved_fingerprint_, fingerprint}));
  save();
  saved_fingerprint_ = fingerprint;
  if (has_changed) write_fingerprints(nlohmann::json::array({fingerprint}));
  write_store_id(content);
}

void StoreWitness::write_fingerprints(const nlohmann::json& fingerprints) const {
  write_field(get_fingerprint_file(store_id_), "fingerprints", fingerprints);
}

/// Until a store is admitted it has confirmed nothing, so its predecessor may still return.
void StoreWitness::write_store_id(const StoreContent& content) {
  if (!content.state.is_admitted() || std::exchange(has_written_store_id_, true)) return;
  if (read_field(store_id_file_, "store_id") != store_id_) write_field(store_id_file_, "store_id", store_id_);
}

}  // namespace dfamin
