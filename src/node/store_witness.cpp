#include "node/store_witness.h"

#include <absl/random/random.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "base/machine.h"
#include "config/node_files.h"

namespace dfamin {
namespace {

constexpr const char* kMemoryDirectory = "/dev/shm";
constexpr const char* kMemoryFilePrefix = "dfamin-";
/// Outlasts the time for which a node's directory is usually unmounted. It would then count as rebooted.
constexpr std::chrono::hours kOrphanTimeout{24};

/// A copy of the node in another directory is another machine.
std::filesystem::path get_memory_file(const NodeConfig& config) {
  const std::string directory = std::filesystem::weakly_canonical(config.file).parent_path();
  return fmt::format("{}/{}{}-{}-{:016x}.json", kMemoryDirectory, kMemoryFilePrefix, config.cluster_name,
                     config.address.id, XXH3_64bits(directory.data(), directory.size()));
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

/// Until a store is admitted or a rebuild counts it, it confirms nothing, so its predecessor may return.
bool is_confirming(const StoreState& state) {
  return state.is_admitted() || state.admitting_generation.nonce != 0;
}

/// Whether kMemoryDirectory was mounted after the last change of `file`, as in a new container.
bool is_memory_newer_than(const std::filesystem::path& file) {
  struct statx memory = {};
  struct statx status = {};
  statx(AT_FDCWD, kMemoryDirectory, 0, STATX_BTIME, &memory);
  statx(AT_FDCWD, file.c_str(), 0, STATX_MTIME, &status);
  return (memory.stx_mask & STATX_BTIME) != 0 &&
         std::pair(memory.stx_btime.tv_sec, memory.stx_btime.tv_nsec) >
             std::pair(status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
}

/// Deletes the files of nodes whose node.toml is gone.
void delete_orphaned_memory_files() {
  namespace fs = std::filesystem;
  const auto cutoff_time = fs::file_time_type::clock::now() - kOrphanTimeout;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(kMemoryDirectory, error)) {
    if (!entry.path().filename().string().starts_with(kMemoryFilePrefix) ||
        entry.path().extension() != ".json" || !entry.is_regular_file(error) ||
        entry.last_write_time(error) > cutoff_time)
      continue;
    try {
      const std::string config_file = read_memory_file(entry.path()).value("config_file", "");
      if (!config_file.empty() && !fs::exists(config_file)) fs::remove(entry.path());
    } catch (const std::exception& failure) {
      spdlog::debug("{} stays: {}", entry.path().string(), failure.what());
    }
  }
}

}  // namespace

StoreWitness::StoreWitness(NodeConfig config)
    : config_(std::move(config)),
      memory_file_(get_memory_file(config_)),
      fields_(read_memory_file(memory_file_)),
      store_id_(
          read_state_file(id_file_).value_or(nlohmann::json::object()).value("store_id", std::uint64_t{0})) {
  delete_orphaned_memory_files();
}

DiskState StoreWitness::inspect_store(const StoreContent& content, bool is_same_boot,
                                      bool was_witnessed) const {
  for (const std::uint64_t confirming_id :
       {read_recorded_store_id(config_), fields_.value("confirming_id", std::uint64_t{0})}) {
    if (confirming_id != 0 && confirming_id != store_id_) return DiskState::kReplaced;
  }
  if (!is_same_boot) return DiskState::kRebooted;
  // An earlier release may change the records until this one has confirmed some. Only a new /dev/shm can hide
  // that it has.
  if (!was_witnessed && !fields_.contains("confirming_id")) {
    return is_memory_newer_than(NodeFiles(config_).store_marker_identity) ? DiskState::kRebooted
                                                                          : DiskState::kIntact;
  }
  if (fields_.value("store_id", nlohmann::json()) != store_id_) return DiskState::kRebooted;
  const nlohmann::json& fingerprints = fields_.at("fingerprints");
  return std::count(fingerprints.begin(), fingerprints.end(), compute_fingerprint(content)) > 0
             ? DiskState::kIntact
             : DiskState::kReplaced;
}

void StoreWitness::begin_store(const StoreContent& content, bool is_replaced) {
  fields_["boot_id"] = get_boot_id();
  fields_["config_file"] = std::filesystem::absolute(config_.file).string();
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
  saved_fingerprint_ = compute_fingerprint(content);
  saved_disk_ = content.state.disk;
  if (is_confirming(content.state))
    write_memory_file(nlohmann::json::array({saved_fingerprint_}), saved_disk_);
}

void StoreWitness::record_save(const StoreContent& content, const std::function<void()>& save) {
  const nlohmann::json fingerprint = compute_fingerprint(content);
  const DiskState disk = content.state.disk;
  // After a kill during `save`, the store has either content.
  if (is_confirming(content.state))
    write_memory_file(nlohmann::json::array({saved_fingerprint_, fingerprint}), std::min(saved_disk_, disk));
  save();
  saved_fingerprint_ = fingerprint;
  saved_disk_ = disk;
  if (!is_confirming(content.state)) return;
  if (store_id_ != 0 && !std::exchange(has_recorded_store_id_, true)) {
    fields_["confirming_id"] = store_id_;
    record_store_id(config_, store_id_);
  }
  write_memory_file(nlohmann::json::array({fingerprint}), disk);
}

void StoreWitness::write_memory_file(const nlohmann::json& fingerprints, DiskState disk) try {
  fields_.update({{"store_id", store_id_}, {"fingerprints", fingerprints}, {"disk", disk}});
  write_state_file(memory_file_, fields_);
} catch (const std::exception& error) {
  spdlog::debug("cannot write the fingerprint of the record store: {}", error.what());
  std::error_code ignored;  // An outdated file would contradict an intact store.
  std::filesystem::remove(memory_file_, ignored);
}

}  // namespace dfamin
