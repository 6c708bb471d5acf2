#include "job/worker/oom_kill_marker.h"

#include <fstream>

namespace dfamin {
namespace {

namespace fs = std::filesystem;

/// Of the whole machine since it booted, kills at the limit of a cgroup included.
std::uint64_t read_oom_kill_count(const fs::path& root) {
  std::ifstream counters(root / "proc/vmstat");
  std::string name;
  for (std::uint64_t count = 0; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

void remove_marker(const fs::path& file) {
  std::error_code ignored;
  fs::remove(file, ignored);
}

}  // namespace

OomKillMarker::OomKillMarker(fs::path file, const OomKill& epoch, const fs::path& root)
    : file_(std::move(file)) {
  std::ofstream(file_) << epoch.job_id << ' ' << epoch.epoch << ' ' << read_oom_kill_count(root);
}

OomKillMarker::~OomKillMarker() { remove_marker(file_); }

std::optional<OomKill> take_oom_kill(const fs::path& file, const fs::path& root) {
  OomKill kill;
  std::uint64_t earlier_count = 0;
  if (!(std::ifstream(file) >> kill.job_id >> kill.epoch >> earlier_count)) return std::nullopt;
  remove_marker(file);
  return read_oom_kill_count(root) > earlier_count ? std::make_optional(kill) : std::nullopt;
}

}  // namespace dfamin
