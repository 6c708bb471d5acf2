#include "node/store_witness.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/machine.h"
#include "config/node_files.h"

namespace dfamin {
namespace {

/// A copy of the node in another directory is another machine.
std::filesystem::path get_memory_file(const NodeConfig& config) {
  const std::string directory = std::filesystem::weakly_canonical(config.file).parent_path();
  return fmt::format("/dev/shm/dfamin-{}-{}-{:016x}.json", config.cluster_name, config.address.id,
                     XXH3_64bits(directory.data(), directory.size()));
}

/// Returns an empty object if `file` is missing, damaged, unreadable or of another boot.
nlohmann::json read_memory_file(const std::filesystem::path& file) try {
  const nlohmann::json fields = read_state_file(file).value_or(nlohmann::json::object());
  return fields.value("boot_id", "") == get_boot_id() ? fields : nlohmann::json::object();
} catch (const std::system_error&) {
  return nlohmann::json::object();
}

nlohmann::json compute_fingerprint(const StoreContent& content) {
  return {content.records.get_digest(), content.state.promise};
}

}  // namespace

StoreWitness::StoreWitness(NodeConfig config)
    : config_(std::move(config)),
      memory_file_(get_memory_file(config_)),
      fields_(read_memory_file(memory_file_)),
      store_id_(
          read_state_file(id_file_).value_or(nlohmann::json::object()).value("store_id", std::uint64_t{0})) {}

DiskState StoreWitness::inspect_store(const StoreContent& content, bool is_same_boot,
                                      bool was_witnessed) const {
  for (const std::uint64_t confirming_id :
       {read_recorded_store_id(config_), fields_.value("confirming_id", std::uint64_t{0})}) {
    if (confirming_id != 0 && confirming_id != store_id_) return DiskState::kReplaced;
  }
  if (!is_same_boot) return DiskState::kRebooted;
  if (!was_witnessed) return DiskState::kIntact;
  if (fields_.value("store_id", nlohmann::json()) != store_id_) return DiskState::kRebooted;
  const nlohmann::json& fingerprints = fields_.at("fingerprints");
  return std::count(fingerprints.begin(), fingerprints.end(), compute_fingerprint(content)) > 0
             ? DiskState::kIntact
             : DiskState::kReplaced;
}

void StoreWitness::begin_store(const StoreContent& content, bool is_replaced) {
  try {
    if (is_replaced || store_id_ == 0) {
      store_id_ = 0;
      const std::uint64_t store_id = absl::BitGen()() | 1;
      write_state_file(id_file_, {{"store_id", store_id}});
      store_id_ = store_id;
    }
  } catch (const std::system_error& error) {
    spdlog::warn("cannot write the ID of the record store: {}", error.what());
  }
  fields_["store_id"] = store_id_;
  fields_["boot_id"] = get_boot_id();
  saved_fingerprint_ = compute_fingerprint(content);
  write_fingerprints(nlohmann::json::array({saved_fingerprint_}));
}

void StoreWitness::record_save(const StoreContent& content, const std::function<void()>& save) {
  const nlohmann::json fingerprint = compute_fingerprint(content);
  // After a kill during `save`, the store has either content.
  write_fingerprints(nlohmann::json::array({saved_fingerprint_, fingerprint}));
  save();
  saved_fingerprint_ = fingerprint;
  // Until a store is admitted or a rebuild counts it, it confirms nothing, so its predecessor may return.
  const bool is_confirming = content.state.is_admitted() || content.state.admitting_generation.nonce != 0;
  if (is_confirming && store_id_ != 0 && !std::exchange(has_recorded_store_id_, true)) {
    fields_["confirming_id"] = store_id_;
    record_store_id(config_, store_id_);
  }
  write_fingerprints(nlohmann::json::array({fingerprint}));
}

void StoreWitness::write_fingerprints(const nlohmann::json& fingerprints) try {
  fields_["fingerprints"] = fingerprints;
  write_state_file(memory_file_, fields_);
} catch (const std::exception& error) {
  spdlog::debug("cannot write the fingerprint of the record store: {}", error.what());
  std::error_code ignored;  // An outdated file would contradict an intact store.
  std::filesystem::remove(memory_file_, ignored);
}

}  // namespace dfamin
