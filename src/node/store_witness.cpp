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

/// Returns null if the file is missing, damaged or unreadable.
nlohmann::json read_fingerprints(std::uint64_t store_id) try {
  return read_state_file(get_fingerprint_file(store_id)).value_or(nlohmann::json())["fingerprints"];
} catch (const std::system_error&) {
  return nullptr;
}

}  // namespace

DiskState StoreWitness::inspect_store(std::uint64_t store_id, const StoreContent& content,
                                      bool is_same_boot) const {
  const std::uint64_t admitted_id = read_recorded_store_id(config_);
  if (admitted_id != 0 && admitted_id != store_id) return DiskState::kReplaced;
  const nlohmann::json fingerprints = read_fingerprints(store_id);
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
  // Until a store is admitted or a rebuild counts it, it has confirmed nothing, so its predecessor may return.
  const bool has_confirmed = content.state.is_admitted() || content.state.admitting_generation.nonce != 0;
  if (has_confirmed && !std::exchange(has_recorded_store_id_, true))
    record_store_id(config_, store_id_);
}

void StoreWitness::write_fingerprints(const nlohmann::json& fingerprints) const try {
  write_state_file(get_fingerprint_file(store_id_), {{"fingerprints", fingerprints}});
} catch (const std::exception& error) {
  spdlog::debug("cannot write the fingerprint of the record store: {}", error.what());
  std::error_code ignored;  // An outdated file would contradict an intact store.
  std::filesystem::remove(get_fingerprint_file(store_id_), ignored);
}

}  // namespace dfamin
