#include "config/formation_record.h"

#include <unistd.h>

#include <mutex>

#include "config/node_files.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

void write_record(const fs::path& file, const VoterList& voters) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (voters.addresses.empty() && fs::exists(file)) return;
  write_state_file(file, voters);
}

}  // namespace

bool has_formation_record(const NodeConfig& config) {
  const NodeFiles files(config);
  return fs::exists(files.runtime_formation_record) || fs::exists(files.config_formation_record);
}

bool can_record_formation(const NodeConfig& config) {
  return access(config.file.parent_path().c_str(), W_OK) == 0;
}

void record_formation_beside_config(const NodeConfig& config) {
  if (can_record_formation(config)) write_record(NodeFiles(config).config_formation_record, {});
}

void record_formation(const NodeConfig& config, const VoterList& voters) {
  const NodeFiles files(config);
  write_record(files.runtime_formation_record, voters);
  if (can_record_formation(config)) write_record(files.config_formation_record, voters);
  fs::remove(files.unnamed_joined_marker);
}

VoterList read_recorded_voters(const NodeConfig& config) {
  const NodeFiles files(config);
  VoterList voters;
  for (const fs::path& file : {files.runtime_formation_record, files.config_formation_record}) {
    const auto stored = read_state_record<VoterList>(file);
    if (stored && stored->revision > voters.revision) voters = *stored;
  }
  return voters;
}

}  // namespace dfamin
